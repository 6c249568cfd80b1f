//! Selects the server addresses that a gateway uses for failover.

use snapdisk_cluster::Cluster;

/// The number of members that a gateway is told about. It only needs one that is alive.
const REPORTED_SERVER_COUNT: usize = 8;

/// Different seeds give different members, which spreads the gateways of a failed server.
pub(crate) fn sample_server_addresses(cluster: &Cluster, seed: u64) -> Vec<String> {
    let members = cluster.membership.get_members();
    let start = (seed % members.len().max(1) as u64) as usize;
    // Neighbours in the ring share the load of a takeover, and so they may fail together.
    let step = members.len().div_ceil(REPORTED_SERVER_COUNT);
    let offsets = (0..step).flat_map(|first| (first..members.len()).step_by(step));
    // Every heartbeat of every link calls this, so it stops as soon as the sample is complete.
    let ring = offsets.map(|offset| &members[(start + offset) % members.len()]);
    let confirmed = ring.filter(|member| cluster.identity.is_member_confirmed(member));
    confirmed.take(REPORTED_SERVER_COUNT).map(|member| member.address.clone()).collect()
}
