//! The memory of a socket's gateway.

use bytes::Bytes;
use futures::future::{join_all, try_join_all};

use super::{attach_volume, start_cluster};
use crate::harness::{Process, wait_until};

const MIB: u32 = 1 << 20;

pub fn read_memory_mib(process: &Process, field: &str) -> u64 {
    let path = format!("/proc/{}/status", process.get_pid());
    let status = std::fs::read_to_string(path).unwrap();
    let value = status.lines().find_map(|line| line.strip_prefix(field)).unwrap();
    value.split_whitespace().next().unwrap().parse::<u64>().unwrap() >> 10
}

#[tokio::test]
async fn stalled_gateway_stays_within_its_write_buffer() {
    let mut cluster = start_cluster(1, "").await;
    let attachment = attach_volume(&cluster, "work --socket s --write-buffer 192MiB").await;
    let client = attachment.connect_client().await;
    let read_mapped_mib = || {
        read_memory_mib(&attachment.process, "RssFile:")
            + read_memory_mib(&attachment.process, "RssShmem:")
    };
    let initial_mib = read_mapped_mib();
    cluster.servers[0].process.pause();
    let create_payload = |value: u8| Bytes::from(vec![value; MIB as usize]);
    let get_offset = |value: u8| u64::from(value) * u64::from(MIB);
    let writes = (0..200).map(|value| client.write(get_offset(value), create_payload(value)));
    let check_memory = async {
        wait_until("the ring is full", async || read_mapped_mib() >= initial_mib + 180).await;
        let heap_mib = read_memory_mib(&attachment.process, "RssAnon:");
        assert!(heap_mib <= 192 / 2, "the gateway holds {heap_mib} MiB beside its ring");
        cluster.servers[0].process.resume();
    };
    tokio::join!(try_join_all(writes), check_memory).0.unwrap();
    for value in 0..200 {
        assert!(client.read(get_offset(value), MIB).await.unwrap() == create_payload(value));
    }
}

/// Each connection rewrites what a later one has written. None of them may be closed.
#[tokio::test]
async fn read_ahead_has_one_limit_for_all_connections() {
    let cluster = start_cluster(1, "").await;
    let attachment = attach_volume(&cluster, "work --socket s --write-buffer 16MiB").await;
    let clients = join_all((0..16).map(|_| attachment.connect_client())).await;
    let later_client = attachment.connect_client().await;
    later_client.write(0, vec![0; 16 * MIB as usize].into()).await.unwrap();
    let payload = &Bytes::from(vec![0; MIB as usize]);
    let writes = clients.iter().zip(0..).flat_map(|(client, index)| {
        (0..64).map(move |_| client.write(index * u64::from(MIB), payload.clone()))
    });
    try_join_all(writes).await.unwrap();
    let peak_mib = read_memory_mib(&attachment.process, "VmHWM:");
    assert!(peak_mib <= 256, "the gateway's peak memory is {peak_mib} MiB");
}
