//! No client continues on a copy of its bucket.

use std::time::Duration;

use crate::harness::{Cluster, ClusterOptions, Process, run_qemu_io};

/// Stops the server and the store, and starts them again. `is_copied` rewrites each object, as a
/// restore does.
async fn restart_cluster(cluster: &mut Cluster, is_copied: bool) {
    let process = &mut cluster.servers[0].process;
    assert!(!process.is_running() || process.terminate().await.success());
    cluster.restart_store().await;
    if is_copied {
        // Modification times have a resolution of one second.
        tokio::time::sleep(Duration::from_secs(1)).await;
        let store = crate::store::connect_to_store(cluster);
        for listed in store.list_all("", None).await.unwrap() {
            let object = store.get(&listed.key).await.unwrap().unwrap();
            store.put_hint(&listed.key, object.bytes).await.unwrap();
        }
    }
    cluster.servers[0].restart().await;
}

async fn start_cluster() -> Cluster {
    Cluster::start_with_options(ClusterOptions { is_store_on_disk: true, ..Default::default() })
        .await
}

#[tokio::test]
async fn token_and_bare_name_are_refused_after_a_bucket_restore() {
    let mut cluster = start_cluster().await;
    let uri = cluster.create_volume("work", 1 << 20).await.uri;
    let bare_uri = cluster.servers[0].get_uri("work");
    restart_cluster(&mut cluster, false).await;
    run_qemu_io(&uri, &["write -P 1 0 4k"]).await.expect_success();
    restart_cluster(&mut cluster, true).await;
    run_qemu_io(&uri, &["read 0 4k"]).await.expect_failure("token");
    run_qemu_io(&bare_uri, &["read 0 4k"]).await.expect_failure("reset-export");
    cluster.run_cli("volume reset-export work").await.expect_success();
    let uri = cluster.create_client().get_volume("work").await.unwrap().uri;
    restart_cluster(&mut cluster, false).await;
    for uri in [uri, bare_uri] {
        run_qemu_io(&uri, &["read -P 1 0 4k"]).await.expect_success();
    }
}

#[tokio::test]
async fn gateway_is_refused_by_a_copy_at_the_address_of_its_server() {
    let mut cluster = start_cluster().await;
    cluster.create_volume("work", 1 << 20).await;
    let command = cluster.create_command(&["attach", "work", "--socket", "work.sock"]);
    let mut gateway = Process::spawn("gateway", command);
    gateway.wait_for_line("work.sock").await;
    let count_links = |log: &str| log.matches("a gateway connected").count();
    assert!(cluster.servers[0].process.terminate().await.success());
    let link_count = count_links(&cluster.servers[0].process.read_stderr());
    restart_cluster(&mut cluster, true).await;
    crate::harness::wait_until("the gateway is refused", async || {
        let log = cluster.servers[0].process.read_stderr();
        assert_eq!(count_links(&log), link_count, "the copy accepted the gateway");
        log.contains("belongs to another cluster")
    })
    .await;
}
