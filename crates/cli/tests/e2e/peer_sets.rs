//! Replies that peers confirm, and the takeovers of servers whose peers fail with them.

use futures::future::join_all;
use snapdisk_format::FORMAT_VERSION;
use snapdisk_nbd::Client;
use snapdisk_workload::{Checker, Pattern};

use crate::failover::create_checked_volumes;
use crate::harness::{
    Cluster, ClusterOptions, ServerProcess, VolumeLoad, connect_nbd, run_command, run_qemu_io,
    wait_until,
};

async fn start_cluster(server_count: usize) -> Cluster {
    let server_config = "rebalancing = false".to_owned();
    let options = ClusterOptions { server_count, server_config, ..Default::default() };
    Cluster::start_with_options(options).await
}

async fn count_peer_confirmations(server: &ServerProcess) -> u64 {
    let metrics = server.get_metrics().await;
    let prefix = "snapdisk_confirmed_replies_total{source=\"peers\"} ";
    metrics.lines().find_map(|line| line.strip_prefix(prefix)).unwrap().parse().unwrap()
}

/// Saves bytes of value 1 in a new volume `work` of server 0. Returns once peers confirm its reads.
async fn write_marked_volume(cluster: &Cluster) -> Client {
    let (owner, api) = (&cluster.servers[0], cluster.servers[0].create_client());
    wait_until("all are members", async || {
        api.get_status().await.unwrap().servers.len() == cluster.servers.len()
    })
    .await;
    cluster.create_volume("work", 1 << 20).await;
    let client = connect_nbd(owner, "work").await.unwrap();
    client.write(0, vec![1; 4096].into()).await.unwrap();
    wait_until("peers confirm a read", async || {
        client.read(0, 4096).await.unwrap();
        count_peer_confirmations(owner).await > 0
    })
    .await;
    client
}

async fn verify_volume(server: &ServerProcess) {
    run_qemu_io(&server.get_uri("work"), &["read -P 1 0 4k"]).await.expect_success();
}

#[tokio::test]
async fn one_restarted_member_proves_its_exit_after_all_are_killed() {
    for (member_index, is_directory_kept) in [(0, true), (2, true), (1, false)] {
        let mut cluster = start_cluster(3).await;
        let _client = write_marked_volume(&cluster).await;
        cluster.servers.iter_mut().for_each(|server| server.process.pause());
        cluster.servers.iter_mut().for_each(|server| server.process.kill());
        let member = &mut cluster.servers[member_index];
        if !is_directory_kept {
            member.wipe();
        }
        member.restart().await;
        verify_volume(member).await;
    }
}

#[tokio::test]
async fn cache_directory_proves_an_exit_with_and_without_a_disk_cache() {
    for disk_cache in ["64MiB", "0"] {
        let server_config = format!("rebalancing = false\ndisk_cache = '{disk_cache}'");
        let options = ClusterOptions { server_count: 2, server_config, ..Default::default() };
        let mut cluster = Cluster::start_with_options(options).await;
        let _client = write_marked_volume(&cluster).await;
        cluster.servers.iter_mut().for_each(|server| server.process.pause());
        cluster.servers.iter_mut().for_each(|server| server.process.kill());
        // With another advertised host, as in a new container, an absent PID proves no exit.
        let member = &mut cluster.servers[1];
        let address = member.nbd_address.replace("127.0.0.1", "localhost");
        assert_ne!(address, member.nbd_address);
        let program = env!("CARGO_BIN_EXE_snapdisk").as_ref();
        member.process.respawn_as(program, &["--nbd-advertise", &address]);
        member.wait_until_ready().await;
        verify_volume(member).await;
    }
}

#[tokio::test]
async fn volume_of_a_stopped_set_waits_until_a_member_is_declared_lost() {
    let mut cluster = start_cluster(3).await;
    let _client = write_marked_volume(&cluster).await;
    cluster.servers.iter_mut().for_each(|server| server.process.pause());
    let server = cluster.add_server().await;
    let (api, prefix) = (server.create_client(), format!("--api {}", server.api_url));
    let epoch = api.get_volume("work").await.unwrap().epoch;
    let connect = connect_nbd(&cluster.servers[3], "work");
    let declare_lost = async {
        wait_until("the volume waits for the set", async || {
            api.get_status().await.unwrap().waiting_logs.iter().any(|log| log.is_awaiting_fence)
        })
        .await;
        let status = cluster.run_cli(&format!("{prefix} status")).await.expect_success();
        let line = status.lines().find(|line| line.contains("declare-lost")).unwrap();
        assert!(["server-0", "server-1", "server-2"].iter().all(|it| line.contains(it)), "{line}");
        assert_eq!(api.get_volume("work").await.unwrap().epoch, epoch);
        cluster.run_cli(&format!("{prefix} declare-lost server-1")).await.expect_success();
    };
    let (connection, ()) = tokio::join!(connect, declare_lost);
    assert!(connection.is_ok(), "the declaration did not release the waiting connection");
    verify_volume(&cluster.servers[3]).await;
}

/// A limit: the copy has the list of the directory's holders, but not its lock.
#[tokio::test]
#[should_panic(expected = "a copied directory has proven the exit of a paused server")]
async fn volume_of_a_stopped_set_waits_although_a_members_directory_is_copied() {
    let mut cluster = start_cluster(3).await;
    let _client = write_marked_volume(&cluster).await;
    cluster.servers.iter_mut().for_each(|server| server.process.pause());
    let mut command = std::process::Command::new("cp");
    command.current_dir(cluster.get_directory()).args(["-a", "server-1", "server-3"]);
    run_command(command).await.expect_success();
    let server = cluster.add_server().await;
    let api = server.create_client();
    let wait_for_fence = wait_until("the volume waits for the set", async || {
        api.get_status().await.unwrap().waiting_logs.iter().any(|log| log.is_awaiting_fence)
    });
    tokio::select! {
        biased;
        () = verify_volume(server) => panic!("a copied directory has proven the exit of a paused server"),
        () = wait_for_fence => {}
    }
}

#[tokio::test]
async fn peers_confirm_open_connections_after_a_rolling_upgrade() {
    let mut cluster = start_cluster(0).await;
    for _ in 0..3 {
        cluster.add_server_of_release(Some("snapdisk-format-3")).await;
    }
    let checker = Checker::new(1, Pattern::HalfCompressible);
    let volumes = create_checked_volumes(&cluster, &checker, 4).await;
    cluster.add_server().await;
    let mut loads = Vec::new();
    for (server, volume) in cluster.servers.iter().zip(&volumes) {
        let command = format!("volume move {} --to {}", volume.0.name, server.name);
        cluster.run_cli(&command).await.expect_success();
        loads.push(VolumeLoad::start(&cluster.servers[3], &checker, volume, true).await);
    }
    for index in 0..3 {
        assert_eq!(count_peer_confirmations(&cluster.servers[3]).await, 0);
        let server = &mut cluster.servers[index];
        assert!(server.process.terminate().await.success());
        server.process.respawn_as(env!("CARGO_BIN_EXE_snapdisk").as_ref(), &[]);
        server.wait_until_ready().await;
        join_all(loads.iter().map(VolumeLoad::wait_for_flush)).await;
    }
    let server = &cluster.servers[3];
    wait_until("peers confirm replies", async || count_peer_confirmations(server).await > 0).await;
    assert_eq!(server.create_client().get_status().await.unwrap().format_version, FORMAT_VERSION);
    join_all(loads.into_iter().map(VolumeLoad::stop)).await;
    for volume in &volumes {
        VolumeLoad::verify_volume(&cluster.servers[0], &checker, volume).await;
    }
}

#[tokio::test]
async fn trust_clock_is_ignored_with_a_warning() {
    let server_config = "trust_clock = true".to_owned();
    let options = ClusterOptions { server_config, ..Default::default() };
    let cluster = Cluster::start_with_options(options).await;
    assert!(cluster.servers[0].process.read_stderr().contains("trust_clock is ignored"));
}
