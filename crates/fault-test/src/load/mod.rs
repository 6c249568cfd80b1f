//! Clients and administrators, whose every reply is checked. They know only the cluster's addresses.

mod admin;
mod agent;
mod backup;
mod capture;
mod family;
mod gateway;
mod gateway_restarts;
mod migration;
mod plain;
mod refusals;
mod replication;
mod requests;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use snapdisk_api::client::{Client, ClientConfig};
use snapdisk_api::{ApiError, CheckRequest, GcRequest};
use tokio::time::{Instant, sleep, timeout};

use self::family::Family;
use crate::fault_times::FaultTimes;
use crate::options::{DurabilityMix, Options, Phase};
use crate::process::Launcher;
use crate::random::pick_item;
use crate::record::Report;

/// Every step that retries must succeed within this time, whatever the faults.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(240);
const RETRY_DELAY: Duration = Duration::from_millis(200);

pub struct Endpoints {
    pub api_urls: Vec<String>,
    pub plain_addresses: Vec<String>,
    pub gateway_addresses: Vec<String>,
    /// `None` if something else injects the faults.
    pub fault_times: Option<Arc<FaultTimes>>,
    /// No fault causes a failover, so none may lose a write.
    pub is_planned: bool,
}

impl Endpoints {
    pub async fn discover(api_urls: Vec<String>) -> Result<Self> {
        let status = Client::new(ClientConfig::new(api_urls.clone()))?.get_status().await?;
        let addresses: Vec<_> =
            status.servers.into_iter().map(|server| server.nbd_address).collect();
        ensure!(!addresses.is_empty(), "the cluster at {api_urls:?} lists no server");
        let (plain_addresses, gateway_addresses) = (addresses.clone(), addresses);
        Ok(Self {
            api_urls,
            plain_addresses,
            gateway_addresses,
            fault_times: None,
            is_planned: false,
        })
    }
}

pub struct Load<'a> {
    endpoints: Endpoints,
    durability: DurabilityMix,
    phases: Vec<Phase>,
    /// One for each order of the endpoints, so that every server gets calls.
    api_clients: Vec<Client>,
    launcher: &'a Launcher,
    report: &'a Report,
    end: Instant,
    /// Keeps apart the names of runs that share a cluster.
    run_id: u32,
    next_number: AtomicU32,
    /// The volumes that this run has created and not deleted.
    volume_names: Mutex<BTreeSet<String>>,
}

impl<'a> Load<'a> {
    pub fn new(
        endpoints: Endpoints,
        options: &Options,
        launcher: &'a Launcher,
        report: &'a Report,
        end: Instant,
    ) -> Result<Self> {
        let create_client = |index| {
            let mut config = ClientConfig::new(endpoints.api_urls.clone());
            config.endpoints.rotate_left(index);
            Client::new(ClientConfig { retry_duration: PROGRESS_TIMEOUT, ..config })
        };
        let api_clients =
            (0..endpoints.api_urls.len()).map(create_client).collect::<Result<_, _>>()?;
        let (run_id, next_number) = (rand::random(), AtomicU32::new(0));
        let volume_names = Mutex::default();
        Ok(Self {
            endpoints,
            durability: options.durability,
            phases: options.phases.clone(),
            api_clients,
            launcher,
            report,
            end,
            run_id,
            next_number,
            volume_names,
        })
    }

    /// Leaves the last volumes in the cluster, for [`Load::verify_store`] and for inspection.
    pub async fn run(&self, volume_count: u16) -> Result<()> {
        let run_families = async |worker_index| {
            loop {
                let family = Family::create(self, worker_index).await?;
                family.run().await?;
                if Instant::now() >= self.end {
                    return anyhow::Ok(());
                }
                family.delete().await?;
                self.collect_garbage(None).await?;
                tracing::info!(counters = ?self.report.get_counters(), "deleted a family");
            }
        };
        let workers = try_join_all((0..volume_count).map(run_families));
        tokio::try_join!(workers, self.wait_for_replica_commit()).map(drop)
    }

    /// Runs `work` while one gateway serves a volume of its own.
    pub async fn run_gateway_during(
        &self,
        worker_index: u16,
        work: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        Family::create(self, worker_index).await?.run_gateway_during(work).await
    }

    /// Collects, and then verifies the list of volumes and every reference and checksum in the store.
    pub async fn verify_store(&self) -> Result<()> {
        let collect = async {
            while !self.collect_garbage(None).await? {
                sleep(RETRY_DELAY).await;
            }
            Ok(())
        };
        self.require_progress("final_gc", collect).await?;
        let volumes = self.call_api("list", async |api| api.list_volumes().await).await?;
        let run_id = format!("-{:08x}-", self.run_id);
        let actual: BTreeSet<_> = volumes
            .into_iter()
            .map(|volume| volume.name)
            .filter(|name| name.contains(&run_id))
            .collect();
        let expected = self.volume_names.lock().clone();
        ensure!(actual == expected, "the volumes are {actual:?}; expected {expected:?}");
        self.check_store(None).await
    }

    /// Returns false if a volume was skipped, which is expected while its owner fails over.
    async fn collect_garbage(&self, volume: Option<String>) -> Result<bool> {
        let request = GcRequest { volume, dry_run: false };
        let report = self.call_api("gc", async |api| api.run_gc(&request, |_| ()).await).await?;
        self.report.add("gc.rewritten_bytes", report.rewritten_bytes);
        self.report.add("gc.deleted_objects", report.deleted_object_count);
        self.report.add("gc.problems", report.problems.len() as u64);
        for problem in &report.problems {
            let is_damage = problem.message.split_once("object ").is_some_and(|(_, cause)| {
                cause.contains(" is damaged") || cause.contains(" does not exist")
            });
            ensure!(!is_damage, "gc reports {problem:?}");
            tracing::warn!(?problem, "gc");
        }
        Ok(report.problems.is_empty())
    }

    async fn check_store(&self, volume: Option<String>) -> Result<()> {
        let request = CheckRequest { volume, verify_data: true };
        let report =
            self.call_api("check", async |api| api.run_check(&request, |_| ()).await).await?;
        ensure!(report.problems.is_empty(), "check reports {:?}", report.problems);
        self.report.add("check.objects", report.object_count);
        Ok(())
    }

    /// The API client retries an unknown outcome itself, with one idempotency key, for longer than
    /// the timeout here. So it returns a retryable error only if it has sent nothing.
    async fn call_api<T>(
        &self,
        name: &str,
        call: impl AsyncFn(&Client) -> Result<T, ApiError>,
    ) -> Result<T> {
        let retry = async {
            loop {
                match call(&pick_item(&self.api_clients)).await {
                    Err(error) if error.is_retryable() => sleep(RETRY_DELAY).await,
                    result => return result.with_context(|| format!("{name} failed")),
                }
            }
        };
        let result = self.require_progress(&format!("api.{name}"), retry).await;
        self.report.add(&format!("api.{name}"), 1);
        result
    }

    async fn require_progress<T>(
        &self,
        name: &str,
        step: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let start = Instant::now();
        let result = timeout(PROGRESS_TIMEOUT, step).await;
        self.report.record_maximum(&format!("max_milliseconds.{name}"), start.elapsed());
        result.with_context(|| format!("{name} did not complete within {PROGRESS_TIMEOUT:?}"))?
    }

    fn allocate_number(&self) -> u32 {
        self.next_number.fetch_add(1, Ordering::Relaxed)
    }

    fn allocate_name(&self, prefix: &str) -> String {
        format!("{prefix}-{:08x}-{}", self.run_id, self.allocate_number())
    }
}
