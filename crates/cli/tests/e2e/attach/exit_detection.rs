//! The evidence that starts a takeover without the lease wait.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::socket::attach_volume;
use super::{find_owner, start_cluster};
use crate::harness::{Cluster, wait_until};

/// Exceeds a listener's backlog of 128.
const PENDING_CONNECTION_COUNT: usize = 300;

fn count_detected_exits(cluster: &Cluster) -> usize {
    let logs = cluster.servers.iter().map(|server| server.process.read_stderr());
    logs.map(|log| log.matches("a server's process has exited").count()).sum()
}

#[tokio::test]
async fn exit_is_detected_for_a_killed_server_and_not_for_a_stalled_one() {
    let mut cluster = start_cluster(3, "").await;
    let attachment = attach_volume(&cluster, "work --socket socket").await;
    let client = attachment.connect_client().await;
    let data = Bytes::from(vec![7; 4096]);
    client.write(0, data.clone()).await.unwrap();

    let stalled_index = (find_owner(&cluster).await + 1) % 3;
    for stall_milliseconds in [100, 800, 4000] {
        let server = &mut cluster.servers[stalled_index];
        let duration = Duration::from_millis(stall_milliseconds);
        server.process.pause();
        let connect = |_| timeout(duration, TcpStream::connect(&server.nbd_address));
        tokio::join!(join_all((0..PENDING_CONNECTION_COUNT).map(connect)), sleep(duration));
        server.process.resume();
        server.wait_until_ready().await;
    }
    assert_eq!(count_detected_exits(&cluster), 0);

    // On a slow host, the other servers may not monitor the owner's incarnation yet.
    wait_until("an exit is detected", async || {
        let owner = find_owner(&cluster).await;
        cluster.servers[owner].process.kill();
        assert_eq!(client.read(0, 4096).await.unwrap(), data);
        cluster.servers[owner].restart().await;
        sleep(Duration::from_secs(3)).await;
        count_detected_exits(&cluster) > 0
    })
    .await;
}
