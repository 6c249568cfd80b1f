//! The store emulator and its faults.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use snapdisk_runtime::system::create_runtime;
use snapdisk_store::{
    ListedObject, S3Config, StoreConfig, connect_shards_with_variables, parse_locations,
};
use tokio::time::sleep;

use super::service::{ReservedPort, Service, create_http_client};
use crate::process::{Launcher, STORE_CREDENTIAL};

const MAX_CONCURRENT_READS: usize = 32;

#[derive(Clone, Copy, Debug)]
pub enum StoreFault {
    Outage,
    Kill,
    Errors,
    AmbiguousResults,
    LateRequests,
    SlowRequests,
    /// Too short to end a lease.
    TailLatency,
}

impl StoreFault {
    pub const ALL: &[Self] = &[
        Self::Outage,
        Self::Kill,
        Self::Errors,
        Self::AmbiguousResults,
        Self::LateRequests,
        Self::SlowRequests,
    ];
    pub const PLANNED: &[Self] = &[Self::TailLatency];
}

pub struct Store<'a> {
    pub service: Service<'a>,
    pub port: ReservedPort,
}

impl<'a> Store<'a> {
    pub async fn start(launcher: &'a Launcher) -> Result<Self> {
        launcher.upgrade_process("store");
        let port = ReservedPort::reserve()?;
        let address = port.address.to_string();
        let directory = launcher.output_directory.join("store").display().to_string();
        let arguments = ["store", "--listen", &address, "--data-dir", &directory, "--latency=10ms"];
        let health_url = format!("http://{address}/_admin/stats");
        Ok(Self { service: Service::start(launcher, "store", &arguments, health_url).await?, port })
    }

    /// Returns when the fault has ended.
    pub async fn inject_fault(&mut self, fault: StoreFault, duration: Duration) -> Result<()> {
        let faults = match fault {
            StoreFault::Kill => {
                self.service.child.kill().await?;
                sleep(duration).await;
                return self.service.restart().await;
            }
            StoreFault::Outage => json!({ "is_unavailable": true }),
            StoreFault::Errors => json!({
                "error_probability": 0.05,
                "throttle_probability": 0.1,
                "conflict_probability": 0.05,
                "hang_probability": 0.01,
            }),
            StoreFault::AmbiguousResults => {
                json!({ "lost_response_probability": 0.03, "applied_error_probability": 0.2 })
            }
            StoreFault::LateRequests => {
                json!({ "late_probability": 0.1, "duplicate_probability": 0.2 })
            }
            StoreFault::TailLatency => json!({ "tail_probability": 0.5 }),
            StoreFault::SlowRequests => json!({
                "tail_probability": 0.2,
                "slow_response_probability": 0.1,
                "slow_response_delay": { "min": "100ms", "max": "3s" },
            }),
        };
        self.set_faults(&faults).await?;
        sleep(duration).await;
        self.set_faults(&json!({})).await
    }

    pub async fn get_stored_bytes(&self) -> Result<u64> {
        let request = create_http_client()?.get(self.get_admin_url("stats"));
        let statistics: Value = request.send().await?.json().await?;
        statistics["stored_bytes"].as_u64().context("the statistics have no stored_bytes")
    }

    /// Returns the key and the format version of each object that starts with a frame.
    pub async fn list_frame_versions(&self) -> Result<Vec<(String, u16)>> {
        let endpoint = format!("http://{}", self.port.address);
        let locations = parse_locations(&["s3://fault-test".to_owned()], &[endpoint])?;
        let get_variable = |name: &str| {
            matches!(name, "AWS_ACCESS_KEY_ID" | "AWS_SECRET_ACCESS_KEY")
                .then(|| STORE_CREDENTIAL.to_owned())
        };
        let shards = connect_shards_with_variables(
            &S3Config { locations, ..S3Config::default() },
            get_variable,
        )?;
        let client = &snapdisk_store::Store::new(
            create_runtime(),
            shards[0].backend.clone(),
            StoreConfig::default(),
        );
        let read_version = |ListedObject { key, .. }| async move {
            anyhow::Ok(match client.get_range(&key, 0..6).await?.as_deref() {
                Some(&[b'S', b'D', _, _, low, high]) => {
                    Some((key, u16::from_le_bytes([low, high])))
                }
                _ => None,
            })
        };
        let objects = client.list_all("", None).await?;
        let reads = stream::iter(objects).map(read_version).buffer_unordered(MAX_CONCURRENT_READS);
        Ok(reads.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    async fn set_faults(&self, faults: &Value) -> Result<()> {
        let request = create_http_client()?.put(self.get_admin_url("faults"));
        request.json(faults).send().await?.error_for_status()?;
        Ok(())
    }

    fn get_admin_url(&self, name: &str) -> String {
        format!("http://{}/_admin/{name}", self.port.address)
    }
}
