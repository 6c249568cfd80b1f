//! The fault injector. Faults overlap, and each one undoes itself after a random time.

mod etags;
mod network;
mod process;
mod replicas;
mod storage;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_runtime::Watch;
use snapdisk_sim_runtime::{DiskImage, Random};

pub use self::etags::vary_etags;
pub use self::replicas::declare_unreliable_disks_lost;
pub use self::storage::list_probabilities;
use crate::cluster::Cluster;

/// The share of the faults that are extended to outlast a lease.
const TAKEOVER_PROBABILITY: f64 = 0.25;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Crash,
    CrashAll,
    /// Crashes a server whose last bytes to its peers, and its close, are held in the network.
    PartitionedCrash,
    Pause,
    /// Drains a server, or shuts it down as on SIGTERM, and restarts it.
    Shutdown,
    WallClockJump,
    /// Blocks random directions between hosts.
    Partition,
    /// Blocks one server's traffic in one or both directions.
    Isolation,
    /// Cuts one server off from the store and the other servers, but not from its clients.
    SplitBrain,
    ConnectionReset,
    /// Refuses connections to a running server, as if its process had exited.
    Firewall,
    /// Cuts one server or all of them off from the store.
    StoreOutage,
    /// The same for one of several shards.
    ShardOutage,
    /// Makes one kind of store fault frequent for one kind of request.
    StoreFaultBurst,
    Disk,
    ReplicaDisk,
}

impl Fault {
    /// The relative frequencies, before a seed varies them.
    pub const WEIGHTS: [(Self, u64); 16] = [
        (Self::Crash, 6),
        (Self::CrashAll, 1),
        (Self::PartitionedCrash, 3),
        (Self::Pause, 8),
        (Self::Shutdown, 2),
        (Self::WallClockJump, 1),
        (Self::Partition, 3),
        (Self::Isolation, 3),
        (Self::SplitBrain, 4),
        (Self::ConnectionReset, 3),
        (Self::Firewall, 4),
        (Self::StoreOutage, 4),
        (Self::ShardOutage, 4),
        (Self::StoreFaultBurst, 8),
        (Self::Disk, 2),
        (Self::ReplicaDisk, 3),
    ];
}

#[derive(Clone, Debug)]
pub struct FaultMix {
    pub weights: Vec<(Fault, u64)>,
    /// The mean time between the starts of two faults.
    pub mean_interval: Duration,
    pub duration: RangeInclusive<Duration>,
}

pub struct FaultInjector {
    cluster: Arc<Cluster>,
    mix: FaultMix,
    random: Random,
    /// The nodes whose process one fault controls.
    claimed_nodes: Mutex<BTreeSet<String>>,
    /// By node name, an earlier content of its replica disk.
    replica_images: Mutex<BTreeMap<String, DiskImage>>,
    is_stopped: Watch<bool>,
}

impl FaultInjector {
    /// Injects faults for `duration`, and returns when all of them are undone.
    pub async fn inject_faults(cluster: Arc<Cluster>, mix: FaultMix, duration: Duration) {
        let runtime = cluster.runtime.clone();
        let injector = Arc::new(Self {
            random: cluster.simulation.create_random(),
            cluster,
            mix,
            claimed_nodes: Mutex::default(),
            replica_images: Mutex::default(),
            is_stopped: Watch::default(),
        });
        let mut tasks = Vec::new();
        let start_faults = async {
            loop {
                runtime.sleep(runtime.random_duration(injector.mix.mean_interval * 2)).await;
                if let Some(fault) = injector.random.pick_weighted(&injector.mix.weights) {
                    tasks.push(runtime.spawn(injector.clone().inject_fault(fault)));
                }
            }
        };
        let Err(_) = runtime.timeout::<std::convert::Infallible>(duration, start_faults).await;
        injector.is_stopped.update(|is_stopped| *is_stopped = true);
        futures::future::join_all(tasks).await;
    }

    async fn inject_fault(self: Arc<Self>, fault: Fault) {
        match fault {
            Fault::Crash => self.crash_server().await,
            Fault::CrashAll => self.crash_all_servers().await,
            Fault::PartitionedCrash => self.crash_partitioned_server().await,
            Fault::Pause => self.pause_server().await,
            Fault::Shutdown => self.shut_down_server().await,
            Fault::WallClockJump => self.set_wall_clock_error().await,
            Fault::Partition => self.block_random_routes().await,
            Fault::Isolation => self.isolate_server().await,
            Fault::SplitBrain => self.split_cluster().await,
            Fault::ConnectionReset => self.reset_connections(),
            Fault::Firewall => self.refuse_connections().await,
            Fault::StoreOutage => self.start_store_outage().await,
            Fault::ShardOutage => self.start_shard_outage().await,
            Fault::StoreFaultBurst => self.start_store_fault_burst().await,
            Fault::Disk => self.degrade_disk().await,
            Fault::ReplicaDisk => self.degrade_replica_disk().await,
        }
    }

    fn record_fault(&self, event: &'static str, details: impl std::fmt::Debug) {
        tracing::info!(?details, event);
        self.cluster.runtime.mark_coverage(event);
        self.cluster.runtime.mark_coverage("total_faults");
    }

    /// Runs `future` until it completes, the faults stop, or `timeout` passes.
    async fn run_until_stopped<T>(
        &self,
        timeout: Duration,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        tokio::select! {
            biased;
            () = self.is_stopped.wait_until(|&is_stopped| is_stopped) => None,
            output = self.cluster.runtime.timeout(timeout, future) => output.ok(),
        }
    }

    /// Waits for the duration of one fault.
    async fn hold_fault(&self) {
        let mut duration = self.random.draw_duration(self.mix.duration.clone());
        if self.random.draw_bool(TAKEOVER_PROBABILITY) {
            duration += self.cluster.config.server.engine.lease_duration * 3 / 2;
        }
        self.run_until_stopped(duration, std::future::pending::<()>()).await;
    }
}
