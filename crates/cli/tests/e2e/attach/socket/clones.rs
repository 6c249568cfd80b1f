//! Two gateways with the state of one attachment, as after a clone or a restore of a host's memory.

use std::process::Command;

use serde_json::Value;
use snapdisk_nbd::Client;

use super::reload::start_previous_release;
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
    let script = "cp -a state clone-state && mkdir clone-records && cp records/*.json clone-records \
                  && rm -f s s.*";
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
