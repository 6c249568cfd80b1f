//! Two gateways with the state of one attachment, as after a clone or a restore of a host's memory.

use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;
use snapdisk_nbd::Client;

use super::reload::{attach_with_previous_release, start_previous_release};
use super::{Attachment, CHUNK_BYTES, attach_volume, create_chunk, expect_chunk, write_chunk};
use crate::attach::start_cluster;
use crate::harness::{Cluster, run_command, wait_until};

const DIVERGENCE_TEXT: &str = "cloned or restored with its memory";
const CLONE_ARGUMENTS: &str = "work --socket s --state-dir clone-state --record-dir clone-records";

/// Returns a gateway that has saved value 1 in chunk 0, and whose state [`CLONE_ARGUMENTS`] resumes.
async fn attach_and_copy_state(cluster: &Cluster) -> (Attachment, Client) {
    let original = attach_volume(cluster, "work --socket s").await;
    let client = original.connect_client().await;
    write_chunk(&client, 0, 1).await;
    client.flush().await.unwrap();
    copy_state(cluster).await;
    (original, client)
}

async fn copy_state(cluster: &Cluster) {
    let mut command = Command::new("sh");
    // A running gateway renames files in `status`, which would fail their copy.
    let script = "cp -a state clone-state && mkdir -m 700 clone-records \
                  && find records -mindepth 1 -maxdepth 1 ! -name status ! -name sockets \
                     -exec cp -a -t clone-records {} + \
                  && rm -rf s s.*";
    command.current_dir(cluster.get_directory()).args(["-c", script]);
    run_command(command).await.expect_success();
}

async fn try_save_chunk(client: &Client, index: u64, value: u8) -> bool {
    let write = client.write(index * u64::from(CHUNK_BYTES), create_chunk(value));
    write.await.is_ok() && client.flush().await.is_ok()
}

#[tokio::test]
async fn only_the_copy_whose_write_is_stored_completes_a_flush() {
    let mut cluster = start_cluster(1, "").await;
    let original = attach_and_copy_state(&cluster).await;
    let clone = attach_volume(&cluster, CLONE_ARGUMENTS).await;
    let clone_client = clone.connect_client().await;
    let mut copies = [(original, 1), ((clone, clone_client), 2)];

    // Without a server, both copies give the same number to their writes.
    cluster.servers[0].process.kill();
    let saves = copies.iter().map(|((_, client), index)| try_save_chunk(client, *index, 2));
    let (results, ()) =
        tokio::join!(futures::future::join_all(saves), cluster.servers[0].restart());
    assert!(results[0] != results[1], "expected exactly one successful flush: {results:?}");
    if results[1] {
        copies.reverse();
    }
    let [((mut survivor, client), saved_index), ((mut diverged, _), failed_index)] = copies;
    diverged.expect_failure(DIVERGENCE_TEXT).await;
    expect_chunk(&client, 0, 1).await;
    expect_chunk(&client, saved_index, 2).await;
    expect_chunk(&client, failed_index, 0).await;
    assert!(survivor.process.terminate().await.success());
}

/// An open bug of that release: its gateways send no hash of their writes.
#[tokio::test]
#[should_panic(expected = "both copies completed a flush")]
async fn only_one_copy_of_a_gateway_of_format_3_completes_a_flush() {
    let mut cluster = start_cluster(1, "").await;
    let start_gateway = async |cluster: &Cluster, arguments: &str| {
        let mut process = attach_with_previous_release(cluster, arguments);
        let uri = process.wait_for_line("nbd+unix").await.parse().unwrap();
        let gateway = Attachment { process, uri };
        (gateway.connect_client().await, gateway)
    };
    let (client, _original) = start_gateway(&cluster, "work --socket s").await;
    assert!(try_save_chunk(&client, 0, 1).await);
    copy_state(&cluster).await;
    let (clone_client, _clone) = start_gateway(&cluster, CLONE_ARGUMENTS).await;

    // Without a server, both copies give the same number to their writes.
    cluster.servers[0].process.kill();
    let (is_saved, is_clone_saved, ()) = tokio::join!(
        try_save_chunk(&client, 1, 2),
        try_save_chunk(&clone_client, 2, 2),
        cluster.servers[0].restart()
    );
    assert!(!(is_saved && is_clone_saved), "both copies completed a flush");
}

#[tokio::test]
async fn outdated_copy_neither_resumes_nor_detaches_the_running_gateway() {
    let cluster = start_cluster(1, "").await;
    let (mut original, client) = attach_and_copy_state(&cluster).await;
    write_chunk(&client, 0, 2).await;
    cluster.run_cli(&format!("attach {CLONE_ARGUMENTS}")).await.expect_failure(DIVERGENCE_TEXT);
    cluster.run_cli(&format!("attach {CLONE_ARGUMENTS}")).await.expect_failure("is attached");
    client.flush().await.unwrap();
    expect_chunk(&client, 0, 2).await;
    assert!(original.process.terminate().await.success());
}

#[tokio::test]
async fn outdated_copy_gets_a_new_export_name_after_the_originals_clean_detach() {
    let cluster = start_cluster(1, "").await;
    let (mut original, client) = attach_and_copy_state(&cluster).await;
    write_chunk(&client, 0, 2).await;
    assert!(original.process.terminate().await.success());
    let mut clone = attach_volume(&cluster, CLONE_ARGUMENTS).await;
    assert_ne!(clone.uri.export_name, original.uri.export_name);
    assert!(clone.process.terminate().await.success());
    let restarted = attach_volume(&cluster, CLONE_ARGUMENTS).await;
    assert_eq!(restarted.uri.export_name, clone.uri.export_name);
}

#[tokio::test]
async fn outdated_copy_gets_a_new_export_name_after_sigterm() {
    let mut cluster = start_cluster(1, "").await;
    let (mut original, client) = attach_and_copy_state(&cluster).await;
    let mut clone = attach_volume(&cluster, CLONE_ARGUMENTS).await;
    clone.process.pause();
    write_chunk(&client, 0, 2).await;
    assert!(original.process.terminate().await.success());
    // The clone then begins its detach before it learns that the attachment has ended.
    cluster.servers[0].process.pause();
    clone.process.send_signal(Signal::TERM);
    clone.process.resume();
    tokio::time::sleep(Duration::from_millis(500)).await;
    cluster.servers[0].process.resume();
    clone.process.wait_for_exit().await;
    let restarted = attach_volume(&cluster, CLONE_ARGUMENTS).await;
    assert_ne!(restarted.uri.export_name, original.uri.export_name);
}

#[tokio::test]
async fn outdated_copy_gets_a_new_export_name_after_host_free() {
    let cluster = start_cluster(1, "").await;
    let (mut original, client) = attach_and_copy_state(&cluster).await;
    write_chunk(&client, 0, 2).await;
    assert!(original.process.terminate().await.success());
    // The first call removes the state, and the second the record.
    for _ in 0..2 {
        let command = "host free --all --state-dir clone-state --record-dir clone-records";
        cluster.run_cli(command).await.expect_success();
    }
    let clone = attach_volume(&cluster, CLONE_ARGUMENTS).await;
    assert_ne!(clone.uri.export_name, original.uri.export_name);
}

#[tokio::test]
async fn image_from_between_two_attachments_gets_a_new_export_name() {
    let cluster = start_cluster(1, "").await;
    let mut first = attach_volume(&cluster, "work --socket s").await;
    assert!(first.process.terminate().await.success());
    copy_state(&cluster).await;
    let mut second = attach_volume(&cluster, "work --socket s").await;
    assert_eq!(second.uri.export_name, first.uri.export_name);
    write_chunk(&second.connect_client().await, 0, 1).await;
    assert!(second.process.terminate().await.success());
    let clone = attach_volume(&cluster, CLONE_ARGUMENTS).await;
    assert_ne!(clone.uri.export_name, first.uri.export_name);
}

/// The clone has booted from a copy of the original's disk, which by mistake contains `--host-id`.
#[tokio::test]
async fn copied_host_id_replaces_only_an_absent_gateway_whose_flush_then_fails() {
    let mut cluster = start_cluster(1, "").await;
    let mut original = attach_volume(&cluster, "work --socket s --host-id copied").await;
    let client = original.connect_client().await;
    assert!(try_save_chunk(&client, 0, 1).await);
    let mut command = Command::new("sh");
    let script = r#"mkdir clone-records && cd records && for name in *.json; do
        sed 's/"boot_id":"[^"]*"/"boot_id":"clone"/' $name >../clone-records/$name; done"#;
    command.current_dir(cluster.get_directory()).args(["-c", script]);
    run_command(command).await.expect_success();
    let arguments = format!("{CLONE_ARGUMENTS} --host-id copied").replace("socket s", "socket t");
    cluster.run_cli(&format!("attach {arguments}")).await.expect_failure("is still connected");

    // After a failover, no server can tell the paused original from a host that has rebooted.
    write_chunk(&client, 0, 2).await;
    original.process.pause();
    cluster.servers[0].process.kill();
    cluster.servers[0].restart().await;
    let clone = attach_volume(&cluster, &arguments).await;
    assert_ne!(clone.uri.export_name, original.uri.export_name);
    let flush = client.flush();
    original.process.resume();
    flush.await.unwrap_err();
    original.expect_failure("the attachment was ended").await;
    expect_chunk(&clone.connect_client().await, 0, 1).await;
}

#[tokio::test]
async fn copy_with_another_first_write_after_an_upgrade_is_not_resumed() {
    let mut cluster = start_cluster(1, "").await;
    let mut previous = start_previous_release(&cluster);
    previous.wait_for_line("nbd+unix").await;
    previous.kill();
    copy_state(&cluster).await;

    // The clone's write number 1 reaches its state, but no server.
    let mut clone = attach_volume(&cluster, CLONE_ARGUMENTS).await;
    let client = clone.connect_client().await;
    cluster.servers[0].process.kill();
    let kill_clone = async {
        wait_until("the clone retains its write", async || {
            let command = "host list --json --state-dir clone-state --record-dir clone-records";
            let output = cluster.run_cli(command).await.expect_success();
            let entries: Value = serde_json::from_str(&output).unwrap();
            entries[0]["status"]["statistics"]["retained_bytes"] == CHUNK_BYTES
        })
        .await;
        clone.process.kill();
    };
    assert!(!tokio::join!(try_save_chunk(&client, 1, 1), kill_clone).0);
    cluster.servers[0].restart().await;

    let mut original = attach_volume(&cluster, "work --socket s").await;
    assert!(try_save_chunk(&original.connect_client().await, 2, 2).await);
    original.process.kill();
    cluster.run_cli(&format!("attach {CLONE_ARGUMENTS}")).await.expect_failure(DIVERGENCE_TEXT);
}
