//! Selects the server addresses that a gateway uses for failover.

use snapdisk_cluster::Cluster;

/// The number of members that a gateway is told about. It only needs one that is alive.
const REPORTED_SERVER_COUNT: usize = 8;

/// Different seeds give different members, which spreads the gateways of a failed server.
pub(super) fn sample_server_addresses(cluster: &Cluster, seed: u64) -> Vec<String> {
    let members = cluster.membership.get_members();
    let start = (seed % members.len().max(1) as u64) as usize;
    // Every heartbeat of every link calls this, so it must not visit all members of a large cluster.
    let ring = members[start..].iter().chain(&members[..start]);
    let confirmed = ring.filter(|member| cluster.identity.is_member_confirmed(member));
    confirmed.take(REPORTED_SERVER_COUNT).map(|member| member.address.clone()).collect()
}
