//! The metrics of the `replicated` durability class.

use std::fmt;

use prometheus_client::metrics::gauge::ConstGauge;
use snapdisk_api::ServerReplication;

use super::MetricWriter;

#[rustfmt::skip]
pub(super) fn write_metrics(writer: &mut MetricWriter<'_>, status: &ServerReplication) -> fmt::Result {
    for (name, help, value) in [
        ("replicated_volumes", "Owned volumes of the replicated class", status.volume_count),
        ("has_replica_set", "1 while they commit through replicas", (!status.peers.is_empty()).into()),
        ("peer_replicas", "Active replicas of other servers' logs", status.peer_replica_count),
        ("replica_disk_used_bytes", "Bytes of all replicas", status.disk_used_bytes),
        ("replica_disk_capacity_bytes", "Replica file size", status.disk_capacity_bytes),
    ] {
        writer.write_metric(name, help, &ConstGauge::new(value))?;
    }
    let age = ConstGauge::new(status.unstored_age_milliseconds as f64 / 1000.0);
    writer.write_metric("unstored_age_seconds", "Age of the oldest replicated write that the store lacks", &age)?;
    writer.write_family("replicated_commits", "Group commits of replicated volumes", "path", [
        ("replicas", status.replica_commit_count),
        ("store", status.store_commit_count),
    ])?;
    writer.write_counters([("replica_set_changes", "Changes of the replica set", status.set_change_count)])
}
