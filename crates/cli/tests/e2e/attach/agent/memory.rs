//! What `--memory-limit` covers.

use std::process::Command;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;

use super::Agent;
use crate::attach::socket::memory::read_memory_mib;
use crate::attach::{VOLUME_BYTES, start_cluster};
use crate::harness::{Process, wait_until};

/// Sends 1,024 BLOCK_STATUS requests of 256 MiB to the URI in its argument, and receives no reply.
const SEND_BLOCK_STATUS: &str = r#"
import nbd, os, signal, struct, sys
client = nbd.NBD()
client.add_meta_context("base:allocation")
client.connect_uri(sys.argv[1])
requests = [struct.pack(">IHHQQI", 0x25609513, 0, 7, cookie, 0, 256 << 20) for cookie in range(1024)]
os.write(client.aio_get_fd(), b"".join(requests))
print("sent", flush=True)
signal.pause()"#;

#[tokio::test]
async fn unread_block_status_replies_count_against_the_limit() {
    let cluster = start_cluster(1, "").await;
    let agent = Agent::start(&cluster, &["--memory-limit", "16MiB"]).await;
    let client = agent.attach_and_connect("work").await;
    let payload = Bytes::from(vec![1; 4096]);
    for result in join_all((0..4096).map(|index| client.write(index << 16, payload.clone()))).await
    {
        result.unwrap();
    }
    client.flush().await.unwrap();
    wait_until("the writes are free", async || agent.get_gauge("memory_used_bytes").await == 0)
        .await;
    let uri = agent.wait_for_state("work", "running").await["uri"].clone();
    let mut command = Command::new("/usr/bin/python3");
    command.args(["-c", SEND_BLOCK_STATUS, uri.as_str().unwrap()]);
    let mut reader = Process::spawn("reader", command);
    reader.wait_for_line("sent").await;
    wait_until("the replies have used the attachment's share", async || {
        (6 << 20..=8 << 20).contains(&agent.get_gauge("memory_used_bytes").await)
    })
    .await;
}

#[tokio::test]
async fn stalled_large_writes_stay_within_the_limit() {
    const LIMIT_MIB: u64 = 128;
    let mut cluster = start_cluster(1, "").await;
    let agent = Agent::start(&cluster, &["--memory-limit", &format!("{LIMIT_MIB}MiB")]).await;
    let attach = async |index| {
        let name = format!("v{index}");
        cluster.create_volume(&name, VOLUME_BYTES).await;
        agent.attach_and_connect(&name).await
    };
    let clients = join_all((0..12).map(attach)).await;
    // The retained writes are in mapped files.
    let measure_mib = || -> u64 {
        let fields = ["RssAnon:", "RssFile:", "RssShmem:"];
        fields.iter().map(|field| read_memory_mib(&agent.process, field)).sum()
    };
    let initial_mib = measure_mib();
    cluster.servers[0].process.pause();
    let payload = Bytes::from(vec![1; 8 << 20]);
    let writes = join_all(clients.iter().map(|client| client.write(0, payload.clone())));
    let check_memory = async {
        let is_full = async || agent.get_gauge("memory_used_bytes").await >= (LIMIT_MIB << 20) / 2;
        wait_until("the writes have been admitted", is_full).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        // Freed memory returns to the system after a delay.
        wait_until("the agent is within its limit", async || {
            measure_mib() <= initial_mib + LIMIT_MIB + 16
        })
        .await;
        cluster.servers[0].process.resume();
    };
    assert!(tokio::join!(writes, check_memory).0.iter().all(Result::is_ok));
}
