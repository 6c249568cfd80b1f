//! The client commands, with `qemu-io` as an independent NBD client.

use std::cell::RefCell;
use std::time::Duration;

use serde_json::{Value, json};
use snapdisk_api::CheckRequest;

use crate::harness::{Cluster, run_qemu_io};

fn get_uri(volume: &Value) -> &str {
    volume["uri"].as_str().unwrap()
}

fn list_names(items: &Value) -> Vec<&str> {
    items.as_array().unwrap().iter().map(|item| item["name"].as_str().unwrap()).collect()
}

#[tokio::test]
async fn creates_lists_resizes_and_deletes_volumes() {
    let cluster = Cluster::start(2).await;
    let created = cluster.run_cli_json("volume create work --size 20G").await;
    assert_eq!(created["size_bytes"], 20u64 << 30);
    assert_eq!(created["owner"], Value::Null);
    let export_name = created["export_name"].as_str().unwrap();
    assert!(export_name.starts_with("work+") && get_uri(&created).ends_with(export_name));

    cluster.run_cli("volume create other --size 1GiB").await.expect_success();
    assert_eq!(list_names(&cluster.run_cli_json("volume list").await), ["other", "work"]);
    let table = cluster.run_cli("volume list").await.expect_success();
    assert!(table.lines().nth(2).unwrap().starts_with("work    20.0 GiB"), "{table}");

    cluster.run_cli("volume resize work --size 40g").await.expect_success();
    run_qemu_io(get_uri(&created), &["write -P 1 39G 4k", "read -P 1 39G 4k"])
        .await
        .expect_success();
    let shown = cluster.run_cli_json("volume show work").await;
    assert_eq!(shown["size_bytes"], 40u64 << 30);
    assert!(shown["owner"].is_string() && shown["epoch"].as_u64() > Some(0), "{shown}");

    cluster.run_cli("volume delete other").await.expect_success();
    assert_eq!(list_names(&cluster.run_cli_json("volume list").await), ["work"]);
}

#[tokio::test]
async fn volume_is_deleted_while_listings_fail() {
    let cluster = Cluster::start(1).await;
    cluster.create_volume("work", 1 << 30).await;
    cluster.set_store_faults(json!({ "is_unavailable": true, "operations": ["LIST"] })).await;
    cluster.run_cli("detach work").await.expect_success();
    cluster.run_cli("volume delete work").await.expect_success();
    cluster.set_store_faults(json!({})).await;
    assert!(list_names(&cluster.run_cli_json("volume list").await).is_empty());
}

#[tokio::test]
async fn errors_name_the_cause_and_the_value() {
    let cluster = Cluster::start(1).await;
    cluster.create_volume("work", 1 << 30).await;
    cluster.run_cli("snapshot create work@first").await.expect_success();
    for (command_line, expected) in [
        ("volume create work --size 1G", "work"),
        ("volume create odd --size 1000", "1000"),
        ("volume create new --size plenty", "\"plenty\" is not a size"),
        ("volume create a/b --size 1G", "\"a/b\" may contain only"),
        ("volume show absent", "absent"),
        ("volume show ../status", "\"../status\" must start with"),
        ("volume delete work", "--with-snapshots"),
        ("volume fork work@absent new", "absent"),
        ("volume move work --to nowhere", "nowhere"),
        ("snapshot create work", "expected NAME@SNAPSHOT"),
        ("snapshot create work@first", "first"),
        ("snapshot diff work@first other@first", "different volumes"),
        ("drain nowhere", "nowhere"),
        ("gc absent", "absent"),
        ("status --api localhost:1", "\"localhost:1\" is not http://HOST:PORT"),
    ] {
        cluster.run_cli(command_line).await.expect_failure(expected);
    }
}

#[tokio::test]
async fn snapshots_forks_and_restores_keep_their_content() {
    let cluster = Cluster::start(2).await;
    let uri = cluster.create_volume("work", 1 << 30).await.uri;
    run_qemu_io(&uri, &["write -P 1 0 64k"]).await.expect_success();
    cluster.run_cli("snapshot create work@old").await.expect_success();
    run_qemu_io(&uri, &["write -P 2 8k 4k"]).await.expect_success();
    cluster.run_cli("snapshot create work@new").await.expect_success();
    assert_eq!(list_names(&cluster.run_cli_json("snapshot list work").await), ["old", "new"]);
    let changes = cluster.run_cli_json("snapshot diff work@old work@new").await;
    assert_eq!(changes, json!([{ "offset": 8192, "length": 4096 }]));

    let old_fork = cluster.run_cli_json("volume fork work@old old-fork").await;
    let live_fork = cluster.run_cli_json("volume fork work live-fork").await;
    let restored = cluster.run_cli_json("volume restore work@old").await;
    run_qemu_io(get_uri(&restored["volume"]), &["read -P 1 0 64k"]).await.expect_success();
    cluster.run_cli("snapshot delete work@new").await.expect_success();
    let snapshots = cluster.run_cli_json("snapshot list work").await;
    assert_eq!(list_names(&snapshots), ["old", restored["backup_snapshot"].as_str().unwrap()]);

    cluster.run_cli("volume delete work --with-snapshots --force").await.expect_success();
    cluster.run_cli("gc").await.expect_success();
    cluster.run_cli("check").await.expect_success();
    run_qemu_io(get_uri(&old_fork), &["read -P 1 0 64k"]).await.expect_success();
    run_qemu_io(get_uri(&live_fork), &["read -P 1 0 8k", "read -P 2 8k 4k"]).await.expect_success();
}

#[tokio::test]
async fn sets_and_clears_a_schedule() {
    let cluster = Cluster::start(1).await;
    cluster.create_volume("work", 1 << 30).await;
    for (options, expected) in [
        ("--every 1h --keep 2days", "every 1h, kept for 2days"),
        ("--off", "off"),
        ("--default", "cluster default"),
    ] {
        cluster.run_cli(&format!("snapshot schedule work {options}")).await.expect_success();
        let text = cluster.run_cli("volume show work").await.expect_success();
        assert!(
            text.lines().any(|line| line.starts_with("Schedule:") && line.ends_with(expected)),
            "{text}"
        );
    }
}

#[tokio::test]
async fn moves_a_volume_and_drains_its_server() {
    let cluster = Cluster::start(2).await;
    let export_name = cluster.create_volume("work", 1 << 30).await.export_name;
    let uri = cluster.servers[0].get_uri(&export_name);
    run_qemu_io(&uri, &["write -P 7 0 4k"]).await.expect_success();
    cluster.run_cli("volume move work --to server-1").await.expect_success();
    assert_eq!(cluster.find_owner("work").await, Some(1));

    cluster.run_cli("drain server-1").await.expect_success();
    assert_ne!(cluster.find_owner("work").await, Some(1));
    let status = cluster.run_cli_json("status").await;
    assert_eq!(list_names(&status["servers"]), ["server-0", "server-1"]);
    assert_eq!(status["servers"][1]["state"], "draining");
    run_qemu_io(&uri, &["read -P 7 0 4k"]).await.expect_success();
}

#[tokio::test]
async fn commands_skip_dead_and_paused_servers() {
    let mut cluster = Cluster::start(3).await;
    cluster.servers[0].process.kill();
    cluster.servers[1].process.pause();
    cluster.run_cli("volume create work --size 1G").await.expect_success();
    cluster.servers[1].process.kill();
    cluster.servers[2].process.kill();
    cluster.run_cli("volume list").await.expect_failure("cannot connect to http://127.0.0.1:");
}

#[tokio::test]
async fn gc_reclaims_a_deleted_volume_except_in_a_dry_run() {
    let cluster = Cluster::start(2).await;
    let uri = cluster.create_volume("work", 1 << 30).await.uri;
    run_qemu_io(&uri, &["write -P 1 0 1M"]).await.expect_success();
    cluster.run_cli("snapshot create work@full").await.expect_success();
    cluster.run_cli("volume delete work --with-snapshots --force").await.expect_success();
    cluster.run_cli("gc --dry-run").await.expect_success();
    assert!(cluster.run_cli_json("gc").await["deleted_bytes"].as_u64() > Some(0));
    assert_eq!(cluster.run_cli_json("gc").await["deleted_bytes"], 0);
}

#[tokio::test]
async fn long_calls_time_out_in_an_outage() {
    let cluster = Cluster::start(1).await;
    cluster.create_volume("work", 1 << 20).await;
    cluster.set_store_faults(serde_json::json!({ "is_unavailable": true })).await;
    for command in ["check work", "gc work", "snapshot run-schedules"] {
        let output = cluster.run_cli(&format!("{command} --api-timeout 3s")).await;
        output.expect_failure("the object store has served no request");
    }
}

#[tokio::test]
async fn long_check_continues_after_a_shorter_outage() {
    let cluster = Cluster::start(1).await;
    let id = cluster.create_volume("work", 1 << 20).await.id;
    let manifest_key = format!("volumes/{id}/manifest");
    cluster
        .set_store_faults(json!({ "is_unavailable": true, "key_substring": manifest_key }))
        .await;
    let interrupt = async {
        tokio::time::sleep(Duration::from_secs(20)).await;
        cluster.set_store_faults(json!({ "is_unavailable": true })).await;
        let output = cluster.run_cli("volume show work --api-timeout 1s").await;
        output.expect_failure("the object store has served no request");
        cluster.set_store_faults(json!({})).await;
    };
    let (client, total_counts) = (cluster.create_client(), RefCell::new(Vec::new()));
    let request = CheckRequest { volume: None, verify_data: true };
    let check =
        client.run_check(&request, |it| total_counts.borrow_mut().push(it.total_volume_count));
    assert_eq!(tokio::join!(check, interrupt).0.unwrap().volume_count, 1);
    assert!(total_counts.borrow().is_sorted(), "the check has started again");
}

/// The API is a mock, whose report says that the server still has a replica.
#[tokio::test]
async fn closed_output_does_not_hide_a_failed_drain() {
    let report = snapdisk_api::DrainReport {
        moved_volume_count: 0,
        remaining_replica_count: 1,
        other_bucket_replica_count: 0,
    };
    let body = format!("{}\n", json!({ "report": report }));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let router = axum::Router::new().fallback(async move || body);
    let _server = tokio::spawn(async { axum::serve(listener, router).await });
    let mut command = crate::harness::create_snapdisk_command(&["--api", &url, "drain", "server"]);
    command.stdout(std::io::pipe().unwrap().1).stderr(std::process::Stdio::piped());
    let child = tokio::process::Command::from(command).spawn().unwrap();
    let output = child.wait_with_output().await.unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("keep its --replica-dir"));
}
