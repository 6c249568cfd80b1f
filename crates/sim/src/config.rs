//! Draws a run's configuration. Each seed disables some actions and faults entirely, which reaches
//! deeper states than an even mix does.

mod limits;

use std::time::Duration;

use snapdisk_blockmap::object_cache::ObjectCacheConfig;
use snapdisk_emulator::{DelayRange, FaultConfig};
use snapdisk_format::manifest::Schedule;
use snapdisk_maintenance::CompactionPolicy;
use snapdisk_server::ServerConfig;
use snapdisk_sim_runtime::{NetworkConfig, Random};
use snapdisk_volume::{CommitMode, ConfirmationMode, EngineConfig};
use snapdisk_workload::Pattern;

use crate::cluster::ClusterConfig;
use crate::faults::{Fault, FaultMix, list_probabilities};
use crate::workload::{AdminAction, Operation, Usage, WorkloadConfig};

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;
/// Two clocks can differ by twice this, which is within the lease's margin of 5%.
const MAX_CLOCK_DRIFT_PPM: u64 = 20_000;

#[derive(Clone, Debug)]
pub struct ScenarioConfig {
    pub cluster: ClusterConfig,
    pub workload: WorkloadConfig,
    pub faults: FaultMix,
    pub fault_duration: Duration,
    pub poll_duration: Duration,
    /// The final verification reads only what the store holds.
    pub has_final_power_loss: bool,
}

impl ScenarioConfig {
    pub fn draw(random: &Random) -> Self {
        let is_fault_free = random.draw_bool(0.05);
        let mut config = Self {
            cluster: draw_cluster(random, is_fault_free),
            workload: draw_workload(random, is_fault_free),
            faults: draw_faults(random, is_fault_free),
            fault_duration: pick_milliseconds(random, &[6_000, 12_000, 24_000]),
            poll_duration: Duration::from_micros(random.pick_item(&[0, 1, 10])),
            has_final_power_loss: !is_fault_free && random.draw_bool(0.5),
        };
        // Long runs reach deep fork chains, long snapshot histories and many incarnations.
        config.fault_duration *= random.pick_item(&[1, 1, 1, 4]);
        config.draw_replication(random);
        config
    }

    /// Gives half of the seeds replicated volumes. A few of those have too few disks for a set.
    fn draw_replication(&mut self, random: &Random) {
        if random.draw_bool(0.5) {
            return;
        }
        self.workload.replicated_probability = random.pick_item(&[0.5, 0.8, 1.0]);
        self.workload.admin_weights.extend(vary_weights(random, [(AdminAction::ChangeClass, 2)]));
        if random.draw_bool(0.95) {
            self.cluster.server_count = random.pick_item(&[2, 3, 3, 3, 3, 4, 4, 4, 5]);
            self.cluster.replica_disk_bytes = random.pick_item(&[MIB, 2 * MIB, 8 * MIB]);
            self.cluster.max_fsync_latency = Duration::from_micros(random.pick_item(&[200, 4_000]));
        }
    }
}

fn pick_milliseconds(random: &Random, choices: &[u64]) -> Duration {
    Duration::from_millis(random.pick_item(choices))
}

/// Multiplies each weight by a random factor, which may be zero.
fn vary_weights<T>(random: &Random, weights: impl IntoIterator<Item = (T, u64)>) -> Vec<(T, u64)> {
    let vary_weight = |(item, weight)| (item, weight * random.pick_item(&[0, 1, 1, 2, 4]));
    weights.into_iter().map(vary_weight).collect()
}

fn draw_cluster(random: &Random, is_fault_free: bool) -> ClusterConfig {
    let network_latency = Duration::from_micros(random.pick_item(&[20, 200]));
    ClusterConfig {
        server_count: random.pick_item(&[1, 2, 2, 3, 3, 3, 4]),
        server: draw_server(random, is_fault_free),
        has_varied_settings: random.draw_bool(0.5),
        has_disks: random.draw_bool(0.5),
        max_clock_drift_ppm: MAX_CLOCK_DRIFT_PPM,
        network: NetworkConfig {
            latency: network_latency..=network_latency * 4,
            socket_buffer_bytes: random.pick_item(&[4 * KIB, 64 * KIB, MIB, MIB]) as usize,
            short_write_probability: random.pick_item(&[0.0, 0.1]),
        },
        store: draw_store(random, is_fault_free),
        list_page_size: random.pick_item(&[3, 16, 1000, 1000]),
        shard_count: random.pick_item(&[1, 1, 1, 3]),
        ..ClusterConfig::default()
    }
}

fn draw_store(random: &Random, is_fault_free: bool) -> FaultConfig {
    let latency = pick_milliseconds(random, &[1, 5, 20, 50]);
    let mut config = FaultConfig {
        latency,
        jitter: latency * random.pick_item(&[0, 1, 2]),
        late_delay: DelayRange::from_millis(0, random.pick_item(&[100, 2_000, 10_000])),
        ..FaultConfig::default()
    };
    if is_fault_free {
        // Prompt errors must cost an owner neither its lease nor its volumes.
        config.applied_error_probability = random.pick_item(&[0.0, 0.02]);
        config.duplicate_probability = random.pick_item(&[0.0, 0.02]);
    } else if random.draw_bool(0.7) {
        for probability in list_probabilities(&mut config) {
            *probability = random.pick_item(&[0.0, 0.0, 0.002, 0.02]);
        }
    }
    config
}

fn draw_server(random: &Random, is_fault_free: bool) -> ServerConfig {
    let mut config = ServerConfig::new("", "");
    config.engine = draw_engine(random);
    config.object_cache = ObjectCacheConfig {
        background_bytes_per_second: None,
        is_peer_fetch_enabled: true,
        max_warm_up_bytes: 128 * MIB,
        memory_cache_bytes: random.pick_item(&[0, 64 * KIB, 512 * KIB, 8 * MIB]),
        disk_cache_bytes: random.pick_item(&[256 * KIB, 4 * MIB]),
        segment_bytes: random.pick_item(&[1, 16 * KIB, MIB, MIB]),
        is_compression_enabled: random.draw_bool(0.3),
        page_slot_bits: random.pick_item(&[1, 2, 3, 8]),
        table_page_entry_count: random.pick_item(&[1, 4, 512]),
        ..ObjectCacheConfig::default()
    };
    config.store.is_hedging_enabled = random.draw_bool(0.7);
    config.store.rejection_timeout = Some(pick_milliseconds(random, &[0, 3_000]));
    config.store.request_timeout = pick_milliseconds(random, &[300, 2_000]);

    let connections = &mut config.connections;
    connections.read_budget_bytes = random.pick_item(&[32 * KIB, 128 * MIB]) as usize;
    connections.forwarding_budget_bytes = random.pick_item(&[32 * KIB, 64 * MIB]) as usize;
    if !is_fault_free && random.draw_bool(0.1) {
        connections.max_connection_count = 6;
    }

    let cluster = &mut config.cluster;
    cluster.monitor_interval = config.engine.lease_duration / random.pick_item(&[3, 3, 3, 3, 10]);
    cluster.outage_grace_period = pick_milliseconds(random, &[500, 20_000]);
    cluster.idle_release_timeout = pick_milliseconds(random, &[200, 2_000, 120_000]);
    cluster.rebalance_interval = random.draw_bool(0.5).then_some(Duration::from_secs(2));
    cluster.confirming_peer_count = random.pick_item(&[1, 2, 3, 3]);
    draw_maintenance(random, &mut config);
    limits::draw_small_limits(random, &mut config);
    if is_fault_free {
        config.engine.attachment_timeout = EngineConfig::default().attachment_timeout;
    }
    config
}

fn draw_engine(random: &Random) -> EngineConfig {
    let max_inline_batch_bytes = random.pick_item(&[0, 16 * KIB, MIB, MIB]);
    EngineConfig {
        commit_mode: match random.draw_bool(0.9) {
            true => CommitMode::SharedLog,
            false => CommitMode::CheckpointPerFlush,
        },
        write_buffer_bytes: random.pick_item(&[16 * KIB, 128 * KIB, 256 * MIB]),
        log_entry_interval: pick_milliseconds(random, &[0, 5, 23]),
        max_log_entries_in_flight: random.pick_item(&[1, 3, 16, 16]),
        log_entry_bytes: random.pick_item(&[1, 4 * MIB]),
        log_index_interval: random.pick_item(&[1, 4, 32]),
        log_cleanup_interval: pick_milliseconds(random, &[200, 2_000]),
        max_inline_batch_bytes,
        large_commit_bytes: max_inline_batch_bytes * random.pick_item(&[0, 2, 5]),
        bulk_batch_bytes: max_inline_batch_bytes + random.pick_item(&[16 * KIB, 8 * MIB]),
        write_back_delay: pick_milliseconds(random, &[20, 250, 5_000]),
        checkpoint_interval: pick_milliseconds(random, &[300, 2_000, 30_000]),
        checkpoint_logged_bytes: random.pick_item(&[64 * KIB, 64 * MIB, 64 * MIB]),
        dirty_block_budget: random.pick_item(&[64, 1 << 20, 1 << 20]),
        lease_duration: pick_milliseconds(random, &[900, 1_500]),
        key_write_interval: None,
        confirmation: if random.draw_bool(0.8) {
            ConfirmationMode::Peers
        } else {
            ConfirmationMode::Store
        },
        attachment_timeout: pick_milliseconds(random, &[3_000, 600_000, 600_000]),
        max_snapshot_count: EngineConfig::default().max_snapshot_count,
    }
}

fn draw_maintenance(random: &Random, config: &mut ServerConfig) {
    let maintenance = &mut config.maintenance;
    maintenance.creation.timeout = pick_milliseconds(random, &[600, 5_000]);
    maintenance.schedule =
        Schedule { interval_seconds: random.pick_item(&[0, 0, 4]), retention_seconds: 8 };
    if random.draw_bool(0.5) {
        maintenance.idle_requests_per_second = 20.0;
        maintenance.scan_interval = Duration::from_secs(4);
        maintenance.owned_scan_interval = Duration::from_secs(1);
        maintenance.min_collection_interval = Duration::from_secs(3);
    }
    let compaction = &mut maintenance.compaction;
    compaction.min_reclaimed_bytes = random.pick_item(&[0, 0, 64 * KIB]);
    compaction.batch_bytes = random.pick_item(&[16 * KIB, 16 * MIB]);
    compaction.max_listed_block_count = random.pick_item(&[2, 1000]);
    compaction.max_deleted_chain_depth = random.pick_item(&[1, 4]);
    if random.draw_bool(0.5) {
        compaction.policy = CompactionPolicy { sparse_threshold: 0.95, history_threshold: 0.0 };
    }
}

fn draw_workload(random: &Random, is_fault_free: bool) -> WorkloadConfig {
    let mut usage_weights = vary_weights(random, [(Usage::Plain, 4), (Usage::Gateway, 3)]);
    if usage_weights.iter().all(|&(_, weight)| weight == 0) {
        usage_weights = vec![(Usage::Plain, 4), (Usage::Gateway, 3)];
    }
    usage_weights.push((Usage::Idle, 1));
    let mut operation_weights = vary_weights(
        random,
        [
            (Operation::Flush, 3),
            (Operation::WriteZeroes, 1),
            (Operation::Trim, 1),
            (Operation::BlockStatus, 1),
            (Operation::Cache, 1),
        ],
    );
    operation_weights.extend([(Operation::Read, 14), (Operation::Write, 14)]);
    WorkloadConfig {
        is_fault_free,
        pattern: random.pick_item(&[Pattern::HalfCompressible, Pattern::Incompressible]),
        max_volume_count: random.pick_item(&[2, 3, 5]),
        max_volume_block_count: random.pick_item(&[4, 16, 64]),
        replicated_probability: 0.0,
        usage_weights,
        max_usage_duration: pick_milliseconds(random, &[4_000, 16_000]),
        operation_weights,
        operation_interval: pick_milliseconds(random, &[5, 15, 15, 40]),
        token_probability: random.pick_item(&[0.2, 0.8, 1.0]),
        unaligned_probability: random.pick_item(&[0.0, 0.1, 0.6]),
        fua_probability: random.pick_item(&[0.0, 0.05, 0.3]),
        max_request_block_count: random.pick_item(&[2, 8]),
        gateway_write_buffer_bytes: random.pick_item(&[64 * KIB, 128 * MIB]) as u32,
        admin_count: random.pick_item(&[1, 2, 4]),
        admin_weights: vary_weights(random, AdminAction::WEIGHTS),
        admin_interval: pick_milliseconds(random, &[200, 1_000]),
        duplicate_call_probability: random.pick_item(&[0.0, 0.0, 0.1, 0.7]),
    }
}

fn draw_faults(random: &Random, is_fault_free: bool) -> FaultMix {
    FaultMix {
        weights: if is_fault_free { Vec::new() } else { vary_weights(random, Fault::WEIGHTS) },
        mean_interval: pick_milliseconds(random, &[300, 600, 1_500]),
        duration: Duration::from_millis(100)..=pick_milliseconds(random, &[2_000, 6_000, 12_000]),
    }
}
