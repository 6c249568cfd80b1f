//! Settings that differ between the servers of a cluster.

use std::time::Duration;

use snapdisk_format::encryption::MasterKeys;
use snapdisk_format::manifest::{Manifest, Schedule, SnapshotKind, VolumeState};
use snapdisk_server::ServerConfig;
use snapdisk_sim_runtime::Random;

pub(crate) fn create_master_keys() -> MasterKeys {
    MasterKeys::new(&[[1; 32], [2; 32]])
}

/// Changes the configuration of a server that joins a running cluster.
pub(crate) fn vary_settings(random: &Random, config: &mut ServerConfig) {
    // The cluster's values must override these two.
    let schedule = &mut config.maintenance.schedule;
    schedule.retention_seconds = schedule.interval_seconds;
    config.engine.attachment_timeout = Duration::from_millis(500);

    config.engine.log_index_interval = random.pick_item(&[1, 4, 32]);
    config.engine.lease_duration = Duration::from_millis(random.pick_item(&[900, 1_500, 2_400]));
    config.object_cache.is_compression_enabled = random.draw_bool(0.5);
    config.store.is_hedging_enabled = random.draw_bool(0.7);
}

/// Requires that a change of a manifest expires no snapshot that `cluster_schedule` retains.
pub(crate) fn check_retention(cluster_schedule: Schedule, old: &Manifest, new: &Manifest) {
    let count_scheduled = |manifest: &Manifest| {
        let snapshots = manifest.iterate_visible_snapshots();
        snapshots.filter(|snapshot| snapshot.kind == SnapshotKind::Scheduled).count() as u64
    };
    let Schedule { interval_seconds, retention_seconds } = cluster_schedule;
    if new.state == VolumeState::Ready && new.schedule.is_none() && interval_seconds > 0 {
        let retained_count = retention_seconds.div_ceil(interval_seconds);
        assert!(
            count_scheduled(new) >= count_scheduled(old).min(retained_count),
            "a snapshot expired although {cluster_schedule:?} retains it\nold: {old:?}\nnew: {new:?}"
        );
    }
}
