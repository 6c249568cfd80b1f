//! The commands of `docs/mounting.md` that mount a fork beside its source.

use super::device::GuestGateway;
use super::start_cluster;
use crate::harness::Guest;

async fn mount_fork_beside_source(format_command: &str, is_frozen: bool, mount_fork: &str) {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    GuestGateway::attach_to_cluster(&guest, &cluster, "work --device /dev/nbd0").await;
    guest
        .run_script(&format!(
            "{format_command} /dev/nbd0; mkdir source fork; mount /dev/nbd0 source
            echo saved >source/file; sync source/file"
        ))
        .await;
    if is_frozen {
        guest.run_script("busybox fsfreeze --freeze source").await;
    }
    cluster.run_cli("volume fork work copy").await.expect_success();
    if is_frozen {
        guest.run_script("busybox fsfreeze --unfreeze source").await;
    }
    let address = &cluster.servers[0].nbd_address;
    GuestGateway::attach(&guest, "copy", address, "copy --device /dev/nbd1").await;
    let script = format!(
        "{mount_fork}
        echo fork >>fork/file; echo source >>source/file; umount fork source
        mount /dev/nbd1 fork; cat fork/file; umount fork
        mount /dev/nbd0 source; cat source/file"
    );
    let output = guest.run_script(&script).await;
    assert!(output.ends_with("saved\nfork\nsaved\nsource\n"), "{output}");
}

#[tokio::test]
async fn xfs_fork_mounts_beside_its_source() {
    mount_fork_beside_source("mkfs.xfs -q", false, "mount -o nouuid /dev/nbd1 fork").await;
}

#[tokio::test]
async fn btrfs_fork_mounts_beside_its_source() {
    mount_fork_beside_source("mkfs.btrfs -q", true, "btrfstune -m /dev/nbd1; mount /dev/nbd1 fork")
        .await;
}
