//! Retained writes stay until they are durable, their attachment has ended, or the user frees them.

use std::fs::{self, File};
use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use snapdisk_format::LogId;
use tokio::time::sleep;

use super::list_state_directories;
use crate::attach::socket::{Attachment, attach_volume, expect_chunk, write_chunk};
use crate::attach::start_cluster;
use crate::harness::{Cluster, ClusterOptions, wait_until};

/// Leaves value 1 in chunk 0, in the state of a dead gateway and nowhere else.
async fn kill_after_write(cluster: &mut Cluster, arguments: &str) -> Attachment {
    let mut attachment = attach_volume(cluster, arguments).await;
    write_chunk(&attachment.connect_client().await, 0, 1).await;
    attachment.process.kill();
    cluster.servers[0].restart().await;
    attachment
}

async fn expect_resume(cluster: &Cluster, arguments: &str, previous: &Attachment) {
    let attachment = attach_volume(cluster, arguments).await;
    assert_eq!(attachment.uri.export_name, previous.uri.export_name);
    expect_chunk(&attachment.connect_client().await, 0, 1).await;
}

/// The credential `pki/host` may attach the volume, and `pki/other` may not.
async fn start_cluster_with_credentials() -> Cluster {
    let server_config = "write_back_delay = '1h'".to_owned();
    let options = ClusterOptions {
        server_count: 1,
        has_credentials: true,
        server_config,
        ..Default::default()
    };
    let cluster = Cluster::start_with_options(options).await;
    cluster.create_volume("work", 1 << 30).await;
    for (name, volume) in [("host", "work"), ("other", "other")] {
        let issue = format!("credentials issue {name} --authority pki/authority --volume {volume}");
        cluster.run_cli(&issue).await.expect_success();
    }
    cluster
}

#[tokio::test]
async fn resume_after_the_expiry_saves_the_writes() {
    let mut cluster = start_cluster(1, "attachment_timeout = '2s'").await;
    let attachment = kill_after_write(&mut cluster, "work --socket s").await;
    let client = cluster.create_client();
    wait_until("the attachment has expired", async || {
        client.get_volume("work").await.unwrap().attachment.is_none()
    })
    .await;
    expect_resume(&cluster, "work --socket s", &attachment).await;
}

#[tokio::test]
async fn resume_without_the_grant_keeps_the_state() {
    let mut cluster = start_cluster_with_credentials().await;
    let arguments = "work --socket s --credentials pki/host";
    let first = kill_after_write(&mut cluster, arguments).await;
    let refused = "attach work --socket s --credentials pki/other --stall-timeout 2s";
    cluster.run_cli(refused).await.expect_failure("cannot attach work");
    expect_resume(&cluster, arguments, &first).await;
}

#[tokio::test]
async fn renewal_without_the_grant_only_stalls() {
    let mut cluster = start_cluster_with_credentials().await;
    let directory = cluster.get_directory().join("pki");
    let install_credential = |name: &str| {
        std::os::unix::fs::symlink(name, directory.join("new")).unwrap();
        fs::rename(directory.join("new"), directory.join("installed")).unwrap();
    };
    install_credential("host");
    let attachment = attach_volume(&cluster, "work --socket s --credentials pki/installed").await;
    let client = attachment.connect_client().await;
    write_chunk(&client, 0, 1).await;
    install_credential("other");
    // The gateway reads the files at most once a second.
    sleep(Duration::from_secs(2)).await;
    cluster.servers[0].restart().await;
    wait_until("the gateway is refused", async || {
        attachment.process.read_stderr().contains("has no access")
    })
    .await;
    install_credential("host");
    expect_chunk(&client, 0, 1).await;
}

/// Leaves value 1 in chunk 0, in the state of a gateway that has exceeded its stall timeout.
async fn fail_after_write(cluster: &mut Cluster) -> Attachment {
    let mut attachment = attach_volume(cluster, "work --socket s --stall-timeout 10s").await;
    let client = attachment.connect_client().await;
    write_chunk(&client, 0, 1).await;
    cluster.servers[0].process.kill();
    client.flush().await.unwrap_err();
    assert!(!attachment.process.wait_for_exit().await.success());
    cluster.servers[0].restart().await;
    attachment
}

#[tokio::test]
async fn gateway_that_has_timed_out_can_be_resumed() {
    let mut cluster = start_cluster(1, "").await;
    let first = fail_after_write(&mut cluster).await;
    expect_resume(&cluster, "work --socket s --force", &first).await;
}

#[tokio::test]
async fn state_of_a_gateway_that_has_timed_out_is_listed_and_can_be_freed() {
    let mut cluster = start_cluster(1, "").await;
    fail_after_write(&mut cluster).await;
    assert_eq!(cluster.run_cli_json("host list").await[0]["state"], "dead");
    cluster.run_cli("host free s").await.expect_success();
    assert!(list_state_directories(&cluster).is_empty());
}

#[tokio::test]
async fn forced_attach_waits_for_the_lock_of_an_exiting_gateway() {
    let mut cluster = start_cluster(1, "").await;
    let arguments = "work --socket s --force";
    let first = kill_after_write(&mut cluster, arguments).await;
    let lock = File::open(&list_state_directories(&cluster)[0]).unwrap();
    lock.lock().unwrap();
    let finish_exit = async {
        sleep(Duration::from_secs(2)).await;
        lock.unlock().unwrap();
    };
    tokio::join!(expect_resume(&cluster, arguments, &first), finish_exit);
}

#[tokio::test]
async fn forced_attach_with_another_spelling_resumes() {
    let mut cluster = start_cluster(1, "").await;
    let first = kill_after_write(&mut cluster, "work --socket s").await;
    let (url, address) = (&cluster.get_api_urls()[0], &cluster.servers[0].nbd_address);
    for options in [
        format!("--socket s --api {url}/"),
        format!("--socket s --server {}", address.replace("127.0.0.1", "localhost")),
        "--socket state/../s".to_owned(),
    ] {
        expect_resume(&cluster, &format!("work --force {options}"), &first).await;
    }
}

#[tokio::test]
async fn forced_attach_on_another_socket_saves_the_retained_writes() {
    let mut cluster = start_cluster(1, "").await;
    let first = kill_after_write(&mut cluster, "work --socket s").await;
    let second = attach_volume(&cluster, "work --socket other --force").await;
    assert_ne!(second.uri.export_name, first.uri.export_name);
    expect_chunk(&second.connect_client().await, 0, 1).await;
}

#[tokio::test]
async fn state_of_another_cluster_is_neither_resumed_nor_removed() {
    let (mut cluster, other_cluster) = tokio::join!(start_cluster(1, ""), start_cluster(1, ""));
    let first = kill_after_write(&mut cluster, "work --socket s").await;
    let arguments = format!("work --socket s --force --api {}", other_cluster.get_api_urls()[0]);
    let mut second = attach_volume(&cluster, &arguments).await;
    expect_chunk(&second.connect_client().await, 0, 0).await;
    assert!(second.process.terminate().await.success());
    expect_resume(&cluster, "work --socket s", &first).await;
}

#[tokio::test]
async fn state_of_an_ended_attachment_does_not_hide_the_current_one() {
    let mut cluster = start_cluster(1, "").await;
    attach_volume(&cluster, "work --socket s --state-dir ended").await.process.kill();
    let arguments = "work --socket s --force";
    let current = kill_after_write(&mut cluster, arguments).await;
    // The ended attachment gets the name that is listed first.
    let directory = cluster.get_directory();
    let ended_path = fs::read_dir(directory.join("ended")).unwrap().next().unwrap().unwrap().path();
    fs::rename(&list_state_directories(&cluster)[0], directory.join("current")).unwrap();
    for name in ["state/attachment-a", "state/attachment-b"] {
        fs::create_dir(directory.join(name)).unwrap();
    }
    let sources = [ended_path, directory.join("current")];
    for (source, destination) in sources.iter().zip(list_state_directories(&cluster)) {
        for name in ["record.json", "writes"] {
            fs::rename(source.join(name), destination.join(name)).unwrap();
        }
    }
    expect_resume(&cluster, arguments, &current).await;
}

#[tokio::test]
async fn gateway_asks_the_api_for_a_server_that_it_has_not_been_told_about() {
    let mut cluster = start_cluster(2, "").await;
    assert!(cluster.servers[1].process.terminate().await.success());
    // A new process has confirmed no other member.
    cluster.servers[0].restart().await;
    let attachment = attach_volume(&cluster, "work --socket s --stall-timeout 100s").await;
    let client = attachment.connect_client().await;
    write_chunk(&client, 0, 1).await;
    cluster.servers[0].process.kill();
    assert!(!attachment.process.read_stderr().contains(&cluster.servers[1].nbd_address));
    cluster.servers[1].restart().await;
    expect_chunk(&client, 0, 1).await;
}

#[tokio::test]
async fn write_that_the_state_cannot_hold_is_acknowledged_only_when_it_is_durable() {
    let mut cluster = start_cluster(1, "").await;
    let mut first = attach_volume(&cluster, "work --socket s").await;
    // Less than one page of retained writes.
    let limit = Rlimit { current: Some(100 << 10), maximum: Some(100 << 10) };
    prlimit(Pid::from_raw(first.process.get_pid().cast_signed()), Resource::Fsize, limit).unwrap();
    let client = first.connect_client().await;
    write_chunk(&client, 0, 1).await;
    // The gateway is killed with a further write, which is not acknowledged.
    cluster.servers[0].process.pause();
    let _write = client.write(1 << 20, vec![2; 4096].into());
    wait_until("the gateway retains the second write", async || {
        let entries = cluster.run_cli_json("host list").await;
        entries[0]["status"]["statistics"]["retained_bytes"].as_u64().unwrap() % (64 << 10) > 0
    })
    .await;
    first.process.kill();
    cluster.servers[0].restart().await;
    expect_resume(&cluster, "work --socket s --force", &first).await;
}

#[tokio::test]
async fn state_from_before_a_restore_of_the_bucket_does_not_block_a_forced_attach() {
    let cluster = start_cluster(1, "").await;
    let mut first = attach_volume(&cluster, "work --socket s").await;
    first.process.kill();
    let path = list_state_directories(&cluster)[0].join("record.json");
    let mut record: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    record["gateway"]["cluster_log"] = serde_json::to_value(LogId(1)).unwrap();
    fs::write(path, record.to_string()).unwrap();
    let second = attach_volume(&cluster, "work --socket s --force").await;
    assert_ne!(second.uri.export_name, first.uri.export_name);
}

#[tokio::test]
async fn reload_with_an_expired_certificate_fails_and_the_gateway_continues() {
    let cluster = start_cluster_with_credentials().await;
    let issue = "credentials issue expired --authority pki/authority --valid-for 1s";
    cluster.run_cli(issue).await.expect_success();
    let attachment = attach_volume(&cluster, "work --socket s --credentials pki/host").await;
    let client = attachment.connect_client().await;
    write_chunk(&client, 0, 1).await;
    sleep(Duration::from_secs(3)).await;
    let directory = cluster.get_directory().join("pki");
    fs::remove_dir_all(directory.join("host")).unwrap();
    fs::rename(directory.join("expired"), directory.join("host")).unwrap();
    cluster.run_cli("reload work").await.expect_failure("no server accepts --credentials");
    expect_chunk(&client, 0, 1).await;
}

#[tokio::test]
async fn unreadable_record_is_neither_skipped_nor_freed() {
    let mut cluster = start_cluster(1, "").await;
    let attachment = kill_after_write(&mut cluster, "work --socket s").await;
    let path = list_state_directories(&cluster)[0].join("record.json");
    let original_path = path.with_extension("original");
    // ELOOP stands for any error of `open`, such as EMFILE.
    fs::rename(&path, &original_path).unwrap();
    std::os::unix::fs::symlink("record.json", &path).unwrap();
    for command in ["host free --all", "attach work --socket s --force"] {
        cluster.run_cli(command).await.expect_failure("cannot read the record");
    }
    fs::rename(original_path, path).unwrap();
    expect_resume(&cluster, "work --socket s", &attachment).await;
}

#[tokio::test]
async fn detach_after_the_expiry_prevents_a_resume() {
    let server_config = "write_back_delay = '1h'\nattachment_timeout = '2s'".to_owned();
    let options = ClusterOptions {
        server_count: 1,
        has_credentials: true,
        server_config,
        ..Default::default()
    };
    let mut cluster = Cluster::start_with_options(options).await;
    cluster.create_volume("work", 1 << 30).await;
    let issue = "credentials issue host --authority pki/authority --attach-only";
    cluster.run_cli(issue).await.expect_success();
    kill_after_write(&mut cluster, "work --socket s").await;
    let client = cluster.create_client();
    wait_until("the attachment has expired", async || {
        client.get_volume("work").await.unwrap().attachment.is_none()
    })
    .await;
    let expired_id = client.get_volume("work").await.unwrap().expired_attachment_id;
    let host_view = cluster.run_cli_json("volume show work --credentials pki/host").await;
    cluster.run_cli("detach work --force").await.expect_success();
    let successor = attach_volume(&cluster, "work --socket s").await;
    expect_chunk(&successor.connect_client().await, 0, 0).await;
    // The identifier would let a credential without write access continue the attachment.
    assert_ne!(host_view["expired_attachment_id"].as_str().unwrap(), expired_id.unwrap());
}
