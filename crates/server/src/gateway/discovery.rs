//! Selects the server addresses that a gateway uses for failover.

use snapdisk_cluster::Cluster;

/// The number of members that a gateway is told about. It only needs one that is alive.
const REPORTED_SERVER_COUNT: usize = 8;

/// Different seeds give different members, which spreads the gateways of a failed server.
pub(super) fn sample_server_addresses(cluster: &Cluster, seed: u64) -> Vec<String> {
    let members = cluster.membership.get_members();
    let members = cluster.identity.select_confirmed_members(&members);
    let start = (seed % members.len().max(1) as u64) as usize;
    let sample = members[start..].iter().chain(&members[..start]).take(REPORTED_SERVER_COUNT);
    sample.map(|member| member.address.clone()).collect()
}
