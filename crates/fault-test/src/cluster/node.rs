//! One server, its links and its faults.

use std::fs::{self, OpenOptions};
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::Signal;
use snapdisk_api::client::{Client, ClientConfig};
use tokio::time::{sleep, timeout};

use super::proxy::{LinkState, Proxy};
use super::replica_disk::ReplicaDisk;
use super::service::{ReservedPort, Service};
use crate::fault_times::FaultTimes;
use crate::process::{Launcher, send_signal};
use crate::random::pick_item;

/// Far below the load's working set, so that writers wait and reads reach every tier.
const SERVER_OPTIONS: &[&str] = &[
    "--store=s3://fault-test",
    "--write-buffer=8MiB",
    "--memory-cache=4MiB",
    "--disk-cache=64MiB",
    "--checkpoint-interval=2s",
    "--idle-release-timeout=3s",
    "--snapshot-interval=20s",
    "--snapshot-retention=40s",
];
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);
const EXIT_TIMEOUT: Duration = Duration::from_secs(90);
const CORRUPTED_BYTE_COUNT: usize = 2000;

#[derive(Clone, Copy, Debug)]
pub enum NodeFault {
    Kill,
    KillAndWipeDisk,
    KillAndRestoreStaleDisk,
    CorruptCache,
    Pause,
    Terminate,
    Drain,
    CutFromClients,
    /// Other servers and gateways cannot connect to the server.
    CutFromPeers,
    CutFromStore,
    /// Plain clients still reach the server, which cannot learn that it was replaced.
    CutFromPeersAndStore,
}

impl NodeFault {
    pub const ALL: &[Self] = &[
        Self::Kill,
        Self::KillAndWipeDisk,
        Self::KillAndRestoreStaleDisk,
        Self::CorruptCache,
        Self::Pause,
        Self::Terminate,
        Self::Drain,
        Self::CutFromClients,
        Self::CutFromPeers,
        Self::CutFromStore,
        Self::CutFromPeersAndStore,
    ];
    pub const KILLS: &[Self] = &[Self::Kill, Self::KillAndWipeDisk, Self::KillAndRestoreStaleDisk];
    pub const PLANNED: &[Self] = &[Self::Terminate, Self::Drain];

    fn can_delay_writes_in_network(self) -> bool {
        matches!(self, Self::CutFromClients | Self::CutFromPeers | Self::CutFromPeersAndStore)
    }
}

pub struct Node<'a> {
    pub service: Service<'a>,
    pub client_link: Proxy,
    pub api_link: Proxy,
    /// The advertised address.
    pub peer_link: Proxy,
    /// After the last SIGTERM.
    pub last_exit_status: Option<ExitStatus>,
    store_link: Proxy,
    cache_path: PathBuf,
    replica_disk: Option<ReplicaDisk>,
    _ports: [ReservedPort; 2],
}

impl<'a> Node<'a> {
    pub async fn start(
        launcher: &'a Launcher,
        name: String,
        store: SocketAddr,
        replica_disk: Option<ReplicaDisk>,
    ) -> Result<Self> {
        let (nbd_port, api_port) = (ReservedPort::reserve()?, ReservedPort::reserve()?);
        let peer_link = Proxy::start(nbd_port.address).await?;
        let store_link = Proxy::start(store).await?;
        let cache_directory = launcher.output_directory.join(&name);
        let mut options = vec![
            format!("--name={name}"),
            format!("--store-endpoint=http://{}", store_link.address),
            format!("--nbd-listen={}", nbd_port.address),
            format!("--nbd-advertise={}", peer_link.address),
            format!("--api-listen={}", api_port.address),
            format!("--cache-dir={}", cache_directory.display()),
        ];
        options.extend(replica_disk.iter().flat_map(ReplicaDisk::list_server_options));
        let options: Vec<_> = options.iter().map(String::as_str).collect();
        let arguments = [&["server"], SERVER_OPTIONS, &options];
        let health_url = format!("http://{}/healthz", api_port.address);
        Ok(Self {
            service: Service::start(launcher, &name, &arguments.concat(), health_url).await?,
            client_link: Proxy::start(nbd_port.address).await?,
            api_link: Proxy::start(api_port.address).await?,
            peer_link,
            last_exit_status: None,
            store_link,
            cache_path: cache_directory.join("cache"),
            replica_disk,
            _ports: [nbd_port, api_port],
        })
    }

    pub fn has_replica_disk(&self) -> bool {
        self.replica_disk.is_some()
    }

    pub fn get_damage_flag(&self) -> Option<Arc<AtomicBool>> {
        self.replica_disk.as_ref().map(|disk| disk.damage_flag.clone())
    }

    pub fn get_api_url(&self) -> String {
        format!("http://{}", self.api_link.address)
    }

    /// Returns when the fault has ended.
    pub async fn inject_fault(
        &mut self,
        fault: NodeFault,
        duration: Duration,
        times: &FaultTimes,
    ) -> Result<()> {
        if fault.can_delay_writes_in_network() {
            times.record_cut(duration);
        }
        match fault {
            NodeFault::Kill | NodeFault::KillAndWipeDisk | NodeFault::KillAndRestoreStaleDisk => {
                self.service.child.kill().await?;
                replace_file(&self.cache_path, fault)?;
                if let Some(disk) = &self.replica_disk
                    && let Some(path) = disk.get_unreliable_path()
                    && replace_file(&path, fault)?
                {
                    disk.damage_flag.store(true, Ordering::Relaxed);
                }
                sleep(duration).await;
                self.service.restart().await?;
            }
            NodeFault::CorruptCache => self.corrupt_cache()?,
            NodeFault::Pause => {
                send_signal(&self.service.child, Signal::STOP)?;
                sleep(duration).await;
                send_signal(&self.service.child, Signal::CONT)?;
            }
            NodeFault::Terminate => self.terminate_and_restart(times).await?,
            NodeFault::Drain => {
                let client = Client::new(ClientConfig::new(vec![self.get_api_url()]))?;
                // It cannot complete while the other servers or the store are down.
                let result = timeout(DRAIN_TIMEOUT, client.drain_server(&self.service.name)).await;
                tracing::info!(self.service.name, ?result, "drained");
                self.terminate_and_restart(times).await?;
            }
            NodeFault::CutFromClients => {
                cut_links(&[&self.client_link, &self.api_link], duration).await;
            }
            NodeFault::CutFromPeers => cut_links(&[&self.peer_link], duration).await,
            NodeFault::CutFromStore => cut_links(&[&self.store_link], duration).await,
            NodeFault::CutFromPeersAndStore => {
                cut_links(&[&self.peer_link, &self.store_link], duration).await;
            }
        }
        Ok(())
    }

    async fn terminate_and_restart(&mut self, times: &FaultTimes) -> Result<()> {
        times.record_stop_start(self.client_link.address.to_string());
        send_signal(&self.service.child, Signal::TERM)?;
        let status =
            timeout(EXIT_TIMEOUT, self.service.child.wait()).await.with_context(|| {
                format!("{} did not exit within {EXIT_TIMEOUT:?} of SIGTERM", self.service.name)
            })??;
        tracing::info!(self.service.name, %status, "terminated");
        times.record_stop_end(self.client_link.address.to_string());
        self.last_exit_status = Some(status);
        self.service.restart().await
    }

    fn corrupt_cache(&self) -> Result<()> {
        let file = OpenOptions::new().write(true).open(&self.cache_path)?;
        let length = file.metadata()?.len();
        for _ in 0..CORRUPTED_BYTE_COUNT {
            file.write_all_at(&[rand::random()], rand::random_range(0..=length))?;
        }
        Ok(())
    }
}

/// A plain kill saves the copy that a later fault restores. Returns whether `path` was wiped or
/// rolled back.
fn replace_file(path: &Path, fault: NodeFault) -> Result<bool> {
    let stale_path = path.with_extension("stale");
    match fault {
        NodeFault::KillAndWipeDisk => fs::remove_file(path)?,
        NodeFault::KillAndRestoreStaleDisk if stale_path.exists() => {
            fs::copy(&stale_path, path)?;
        }
        _ => {
            fs::copy(path, &stale_path)?;
            return Ok(false);
        }
    }
    Ok(true)
}

async fn cut_links(links: &[&Proxy], duration: Duration) {
    let state = pick_item(&[LinkState::Blocked, LinkState::ResponsesBlocked, LinkState::Reset]);
    tracing::debug!(?state, "cutting links");
    links.iter().for_each(|link| link.set_state(state));
    sleep(duration).await;
    links.iter().for_each(|link| link.set_state(LinkState::Open));
}
