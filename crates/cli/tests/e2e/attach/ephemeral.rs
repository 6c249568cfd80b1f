//! An attachment of a snapshot whose writes are discarded at its end.

use bytes::Bytes;
use serde_json::Value;
use snapdisk_nbd::{Command, Request};

use super::device::GuestGateway;
use super::socket::{Attachment, attach_volume, connect_client, expect_chunk, write_chunk};
use super::{Fault, inject_fault, start_cluster};
use crate::harness::{Cluster, Guest, run_command};

#[tokio::test]
async fn plain_mount_of_a_snapshot_shows_every_synced_file() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    GuestGateway::attach_to_cluster(&guest, &cluster, "work --device /dev/nbd0").await;
    // XFS refuses a second mount of a UUID.
    for (filesystem, options) in [("ext4", ""), ("xfs", "-o nouuid")] {
        guest
            .run_script(&format!(
                "blkdiscard --force /dev/nbd0; mkfs.{filesystem} -q /dev/nbd0
                mkdir -p volume snapshot; mount /dev/nbd0 volume
                for index in {{1..20}}; do
                    dd if=/dev/urandom of=volume/file-$index bs=10K count=1 conv=fsync
                done"
            ))
            .await;
        cluster.run_cli(&format!("snapshot create work@{filesystem}")).await.expect_success();
        // The second attachment must not see the first one's deletions.
        for _ in 0..2 {
            let arguments = format!("work@{filesystem} --ephemeral --device /dev/nbd1");
            let address = &cluster.servers[0].nbd_address;
            let gateway = GuestGateway::attach(&guest, "ephemeral", address, &arguments).await;
            guest
                .run_script(&format!(
                    "mount {options} /dev/nbd1 snapshot; diff --recursive volume snapshot
                    rm snapshot/file-*; sync; fstrim snapshot; umount snapshot"
                ))
                .await;
            gateway.terminate().await;
        }
        guest.run_script("umount volume").await;
    }
}

#[tokio::test]
async fn writes_use_disk_space_until_it_is_full_and_sigkill_frees_it() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    cluster.run_cli("snapshot create work@one").await.expect_success();
    guest.run_script("mkdir overlay; mount -t tmpfs -o size=150M tmpfs overlay").await;
    let arguments = "work@one --ephemeral --overlay-dir overlay --write-buffer 4MiB";
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    let write = |gateway: &GuestGateway, size_mib: u32| {
        format!("dd if=/dev/zero of={} bs=1M count={size_mib} oflag=direct", gateway.device)
    };
    guest.run_script(&write(&gateway, 128)).await;
    guest
        .run_script(
            "(($(grep RssAnon /proc/$(<gateway.pid)/status | tr -dc 0-9) < 32 * 1024))
            kill -KILL $(<gateway.pid)",
        )
        .await;
    gateway.wait_for_exit().await;
    let usage = guest.run_script("ls -A overlay; df --output=used overlay | tail -n 1").await;
    assert_eq!(usage.trim(), "0");

    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    assert_ne!(guest.try_run_script(&write(&gateway, 200)).await.exit_code, 0);
    let (exit_code, log) = gateway.wait_for_exit().await;
    assert!(exit_code == 1 && log.contains("No space left on device"), "{log}");
}

/// Creates `work@one`, whose chunks 0 to 2 have the values 1 to 3.
async fn create_snapshot(cluster: &Cluster) -> Attachment {
    let volume = attach_volume(cluster, "work --socket volume").await;
    let client = volume.connect_client().await;
    for index in 0..3 {
        write_chunk(&client, index.into(), index + 1).await;
    }
    cluster.run_cli("snapshot create work@one").await.expect_success();
    volume
}

#[tokio::test]
async fn writes_are_private_and_survive_a_failover() {
    let mut cluster = start_cluster(2, "").await;
    let volume = create_snapshot(&cluster).await;
    let ephemeral = attach_volume(&cluster, "work@one --ephemeral --socket ephemeral").await;
    let client = ephemeral.connect_client().await;
    write_chunk(&client, 1, 7).await;
    client.write(1 << 20, vec![8; 512].into()).await.unwrap();
    client.send(Request::new(Command::Trim, 0, 64 << 10), Bytes::new()).await.unwrap();
    client.flush().await.unwrap();
    inject_fault(&mut cluster, Fault::Kill).await;
    for (index, expected) in [(0, 0), (1, 7), (2, 3)] {
        expect_chunk(&client, index, expected).await;
    }
    let mut nbdinfo = std::process::Command::new("nbdinfo");
    nbdinfo.args(["--map", "--json", &ephemeral.uri.to_string()]);
    let extents: Vec<Value> =
        serde_json::from_str(&run_command(nbdinfo).await.expect_success()).unwrap();
    let written_extent = extents.iter().rfind(|extent| extent["offset"].as_u64() <= Some(1 << 20));
    assert_eq!(written_extent.unwrap()["description"], "data");

    let snapshot = attach_volume(&cluster, "work@one --socket snapshot").await;
    for attachment in [volume, snapshot] {
        let client = attachment.connect_client().await;
        expect_chunk(&client, 0, 1).await;
        expect_chunk(&client, 1, 2).await;
    }
}

#[tokio::test]
async fn client_cannot_reconnect_after_its_writes_were_discarded() {
    let cluster = start_cluster(1, "").await;
    cluster.run_cli("snapshot create work@one").await.expect_success();
    let mut first = attach_volume(&cluster, "work@one --ephemeral --socket s").await;
    for default_name in ["", "work@one"] {
        assert!(connect_client(&first.uri.address, default_name).await.is_err());
    }
    write_chunk(&first.connect_client().await, 0, 1).await;
    assert!(first.process.terminate().await.success());
    for arguments in ["work@one --ephemeral --socket s", "work@one --socket s"] {
        let next = attach_volume(&cluster, arguments).await;
        assert!(connect_client(&first.uri.address, &first.uri.export_name).await.is_err());
        expect_chunk(&next.connect_client().await, 0, 0).await;
    }
}

#[tokio::test]
async fn volume_and_missing_directory_are_refused() {
    let cluster = start_cluster(1, "").await;
    for (arguments, expected_text) in [
        ("work --ephemeral", "--ephemeral needs a snapshot"),
        ("work@one --ephemeral --overlay-dir missing", "--overlay-dir missing"),
    ] {
        cluster
            .run_cli(&format!("attach {arguments} --socket s"))
            .await
            .expect_failure(expected_text);
    }
}
