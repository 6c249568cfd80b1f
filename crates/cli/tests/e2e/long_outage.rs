//! A store outage that outlasts the TCP timeouts of the servers.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use rustix::net::sockopt;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, Process, connect_nbd};

/// Sets each nonzero `TCP_USER_TIMEOUT` of `process` to 10 s instead of 10 minutes.
fn shorten_tcp_user_timeouts(process: &Process) {
    let pid = process.get_pid();
    let pidfd = pidfd_open(Pid::from_raw(pid as i32).unwrap(), PidfdFlags::empty()).unwrap();
    let mut socket_count = 0;
    for entry in std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap() {
        let number = entry.unwrap().file_name().to_str().unwrap().parse().unwrap();
        if let Ok(socket) = pidfd_getfd(&pidfd, number, PidfdGetfdFlags::empty())
            && sockopt::tcp_user_timeout(&socket).is_ok_and(|milliseconds| milliseconds > 0)
        {
            sockopt::set_tcp_user_timeout(&socket, 10_000).unwrap();
            socket_count += 1;
        }
    }
    assert!(socket_count > 0, "process {pid} has no socket with a TCP_USER_TIMEOUT");
}

#[tokio::test]
async fn forwarded_connection_survives_a_long_outage() {
    let cluster = Cluster::start(2).await;
    let export_name = cluster.create_volume("a", 1 << 30).await.export_name;
    let _first = connect_nbd(&cluster.servers[0], &export_name).await.unwrap();
    let forwarder = &cluster.servers[1 - cluster.find_owner("a").await.unwrap()];
    let client = connect_nbd(forwarder, &export_name).await.unwrap();
    client.write(0, Bytes::from(vec![1; 4096])).await.unwrap();
    client.flush().await.unwrap();
    shorten_tcp_user_timeouts(&forwarder.process);
    cluster.set_store_faults(json!({"is_unavailable": true})).await;
    // The owner's lease expires.
    sleep(Duration::from_secs(13)).await;
    let writes = (0..32).map(|index| client.write(index << 20, Bytes::from(vec![2; 1 << 20])));
    let mut writes = std::pin::pin!(try_join_all(writes));
    if let Ok(result) = timeout(Duration::from_secs(90), &mut writes).await {
        panic!("the outage ended the writes of a forwarded connection: {result:?}");
    }
    cluster.set_store_faults(json!({})).await;
    writes.await.unwrap();
}
