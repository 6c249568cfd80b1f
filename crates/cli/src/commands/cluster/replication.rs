//! The table of replica sets in `snapdisk status`.

use snapdisk_api::{ServerReplication, ServerStatus};

use crate::output::{format_size, format_table};

/// Returns an empty string if no server has a replica directory or a replicated volume.
pub fn format_replica_sets(servers: &[ServerStatus]) -> String {
    let servers: Vec<_> = (servers.iter())
        .filter_map(|server| Some((server.name.as_str(), server.replication.as_ref()?)))
        .filter(|(_, status)| status.disk_capacity_bytes > 0 || status.volume_count > 0)
        .collect();
    if servers.is_empty() {
        return String::new();
    }
    let header = [
        "SERVER",
        "DOMAIN",
        "REPLICATED",
        "PEERS",
        "STORE COMMITS",
        "UNSTORED",
        "REPLICAS",
        "REPLICA DISK",
    ];
    let rows = servers.iter().map(|(name, status)| format_row(name, status));
    let mut text = format!("\n\n{}", format_table(header, rows));
    let names: Vec<_> = (servers.iter())
        .filter(|(_, status)| status.volume_count > 0 && status.peers.is_empty())
        .map(|(name, _)| *name)
        .collect();
    if !names.is_empty() {
        text += &format!(
            "\n\nNo replica set, so replicated volumes commit through the store: {}\n\
             A set needs its owner and two peers, each with --replica-dir and another --failure-domain.",
            names.join(", ")
        );
    }
    text
}

fn format_row(name: &str, status: &ServerReplication) -> [String; 8] {
    let commit_count = status.store_commit_count.saturating_add(status.replica_commit_count);
    let [used, capacity] = [status.disk_used_bytes, status.disk_capacity_bytes].map(format_size);
    [
        name.to_owned(),
        status.failure_domain.clone(),
        status.volume_count.to_string(),
        if status.peers.is_empty() { "-".to_owned() } else { status.peers.join(",") },
        format!("{} of {commit_count}", status.store_commit_count),
        format!("{} ms", status.unstored_age_milliseconds),
        status.peer_replica_count.to_string(),
        match (status.disk_capacity_bytes, status.accepts_replicas) {
            (0, _) => "none".to_owned(),
            _ if status.is_scanning_disk => format!("scanning up to {capacity}"),
            (_, true) => format!("{used} of {capacity}"),
            (_, false) => format!("{used} of {capacity}, refuses new replicas"),
        },
    ]
}
