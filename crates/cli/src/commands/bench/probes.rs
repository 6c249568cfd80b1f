//! Counters outside the generator, which are read before and after each phase.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use procfs::process::Process;
use reqwest::Url;
use serde::{Deserialize, Serialize};

const STORE_TIMEOUT: Duration = Duration::from_secs(30);

/// The cumulative part of a store's `/_admin/stats`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StoreUsage {
    pub requests: BTreeMap<String, u64>,
    pub received_bytes: u64,
    pub sent_bytes: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProcessUsage {
    pub name: String,
    pub cpu_seconds: f64,
    /// Since the process started.
    pub peak_resident_bytes: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// By URL.
    pub stores: BTreeMap<String, StoreUsage>,
    pub processes: Vec<ProcessUsage>,
}

impl Usage {
    /// Returns the usage since `earlier`, which the same [`Probes`] measured.
    pub fn subtract(mut self, earlier: &Self) -> Self {
        // A restarted store counts from zero again.
        for (store, earlier) in self.stores.values_mut().zip(earlier.stores.values()) {
            for (count, earlier_count) in store.requests.values_mut().zip(earlier.requests.values())
            {
                *count = count.saturating_sub(*earlier_count);
            }
            store.received_bytes = store.received_bytes.saturating_sub(earlier.received_bytes);
            store.sent_bytes = store.sent_bytes.saturating_sub(earlier.sent_bytes);
        }
        self.processes.retain_mut(|process| {
            let earlier = earlier.processes.iter().find(|earlier| earlier.name == process.name);
            earlier.map(|earlier| process.cpu_seconds -= earlier.cpu_seconds).is_some()
        });
        self
    }

    /// A store that several generators observed is counted once.
    pub fn merge(&mut self, other: Self) {
        self.stores.extend(other.stores);
        self.processes.extend(other.processes);
    }

    pub fn sum_stores(&self) -> StoreUsage {
        let mut total = StoreUsage::default();
        for store in self.stores.values() {
            for (method, count) in &store.requests {
                *total.requests.entry(method.clone()).or_default() += count;
            }
            total.received_bytes += store.received_bytes;
            total.sent_bytes += store.sent_bytes;
        }
        total
    }
}

pub struct Probes {
    http: reqwest::Client,
    store_urls: Vec<Url>,
    /// Each with its label. A handle keeps referring to its process, even if the id is reused.
    processes: Vec<(String, Process)>,
}

impl Probes {
    pub fn new(store_urls: &[Url], process_ids: &[i32]) -> Result<Self> {
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(STORE_TIMEOUT);
        let mut processes = vec![("generator".to_owned(), Process::myself()?)];
        for id in process_ids {
            let process =
                Process::new(*id).with_context(|| format!("cannot inspect --pid {id}"))?;
            processes.push((format!("process {id}"), process));
        }
        Ok(Self { http: http.build()?, store_urls: store_urls.to_vec(), processes })
    }

    /// Omits a process that has exited, since a benchmark may kill servers.
    pub async fn measure_usage(&self) -> Result<Usage> {
        let stores = self.store_urls.iter().map(|url| async move {
            let usage = self.fetch_store_usage(url).await;
            let usage = usage.with_context(|| format!("cannot read the statistics of {url}"))?;
            anyhow::Ok((url.to_string(), usage))
        });
        let stores = try_join_all(stores).await?.into_iter().collect();
        let processes = self.processes.iter().filter_map(|(name, process)| {
            let stat = process.stat().ok()?;
            Some(ProcessUsage {
                name: name.clone(),
                cpu_seconds: (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64,
                peak_resident_bytes: process.status().ok()?.vmhwm? * 1024,
            })
        });
        Ok(Usage { stores, processes: processes.collect() })
    }

    async fn fetch_store_usage(&self, url: &Url) -> Result<StoreUsage> {
        let response = self.http.get(url.join("/_admin/stats")?).send().await?;
        Ok(response.error_for_status()?.json().await?)
    }
}
