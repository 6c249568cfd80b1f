//! Filesystems on the Linux kernel's NBD client, connected directly to a server.

use crate::harness::{Cluster, Guest, wait_until};

const VOLUME_BYTES: u64 = 1 << 30;

pub struct Filesystem {
    pub format_command: &'static str,
    /// Changes nothing, and fails on any inconsistency.
    pub check_command: &'static str,
}

pub const EXT4: Filesystem =
    Filesystem { format_command: "mkfs.ext4 -q", check_command: "e2fsck -fn" };
pub const XFS: Filesystem =
    Filesystem { format_command: "mkfs.xfs -q", check_command: "xfs_repair -n" };

/// `save_file PATH SIZE` prints the checksum of a new random file, once it is durable.
pub const SAVE_FILE: &str = r#"
    save_file() {
        head -c "$2" /dev/urandom >/run/content
        dd if=/run/content of="$1" bs=1M conv=fsync status=none
        sync "$(dirname "$1")"
        echo "$(sha256sum </run/content | cut -d ' ' -f 1)  $1"
    }
"#;

async fn mount_volume(guest: &Guest, cluster: &Cluster, volume: &str) {
    connect_volume(guest, cluster, volume).await;
    guest.run_script(&format!("mkdir -p {volume}; mount /dev/nbd0 {volume}")).await;
}

async fn connect_volume(guest: &Guest, cluster: &Cluster, volume: &str) {
    let export_name = cluster.create_client().get_volume(volume).await.unwrap().export_name;
    guest.connect_device("/dev/nbd0", &cluster.servers[0].nbd_address, &export_name).await;
}

/// Creates and mounts the volume `source`, and lists its saved files in `/run/saved`.
async fn create_source_volume(guest: &Guest, cluster: &Cluster, filesystem: &Filesystem) {
    cluster.create_volume("source", VOLUME_BYTES).await;
    connect_volume(guest, cluster, "source").await;
    let format_command = filesystem.format_command;
    guest
        .run_script(&format!(
            "{SAVE_FILE}
            {format_command} /dev/nbd0
            mkdir source; mount /dev/nbd0 source; cd source
            for size in 0 1 4095 4096 4097 100000 3000000 20000000; do
                mkdir directory-$size
                save_file directory-$size/file $size >>/run/saved
            done"
        ))
        .await;
}

async fn unmount_and_check(guest: &Guest, filesystem: &Filesystem) {
    let check_command = filesystem.check_command;
    guest
        .run_script(&format!(
            "umount /dev/nbd0; {check_command} /dev/nbd0; nbd-client -d /dev/nbd0"
        ))
        .await;
}

async fn check_crash_recovery(filesystem: &Filesystem) {
    let guest = Guest::boot().await;
    let mut cluster = Cluster::start(1).await;
    create_source_volume(&guest, &cluster, filesystem).await;
    let old_export_name = cluster.create_client().get_volume("source").await.unwrap().export_name;

    let writer_script = format!(
        "{SAVE_FILE}
        cd source
        for ((index = 0; ; index++)); do
            head -c 50000 /dev/urandom >unsaved-$index
            save_file saved-$index 30000 >>/run/saved
        done"
    );
    let crash_server = async {
        guest.run_script("until grep -q saved-20 /run/saved; do sleep 0.05; done").await;
        cluster.servers[0].wipe();
        // The kernel keeps the requests that were in flight until the device is disconnected.
        guest.run_script("nbd-client -d /dev/nbd0").await;
    };
    let (writer, ()) = tokio::join!(guest.try_run_script(&writer_script), crash_server);
    assert_ne!(writer.exit_code, 0, "{writer:?}");
    guest.run_script("umount source").await;

    cluster.servers[0].restart().await;
    let client = cluster.create_client();
    wait_until("the volume has a new export token", async || {
        client.get_volume("source").await.unwrap().export_name != old_export_name
    })
    .await;
    mount_volume(&guest, &cluster, "source").await;
    guest.run_script("cd source; sha256sum --check --strict /run/saved").await;
    unmount_and_check(&guest, filesystem).await;
}

async fn check_fork_divergence(filesystem: &Filesystem) {
    let guest = Guest::boot().await;
    let cluster = Cluster::start(1).await;
    create_source_volume(&guest, &cluster, filesystem).await;
    cluster.run_cli("volume fork source fork").await.expect_success();

    // XFS refuses to mount two filesystems with one UUID, so the two are mounted in turn.
    guest.run_script("umount source; nbd-client -d /dev/nbd0").await;
    for volume in ["fork", "source"] {
        mount_volume(&guest, &cluster, volume).await;
        guest
            .run_script(&format!(
                "{SAVE_FILE}
                cd {volume}
                sha256sum --check --strict /run/saved
                rm directory-20000000/file; sync; fstrim .
                grep -v -e -20000000/ -e -3000000/ /run/saved >/run/saved-{volume}
                save_file directory-3000000/file 3000000 >>/run/saved-{volume}
                save_file only-{volume} 100000 >>/run/saved-{volume}"
            ))
            .await;
        unmount_and_check(&guest, filesystem).await;
    }
    for (volume, other) in [("fork", "source"), ("source", "fork")] {
        mount_volume(&guest, &cluster, volume).await;
        let script = format!(
            "cd {volume}; sha256sum --check --strict /run/saved-{volume}; test ! -e only-{other}"
        );
        guest.run_script(&script).await;
        unmount_and_check(&guest, filesystem).await;
    }
}

#[tokio::test]
async fn ext4_keeps_saved_files_when_the_server_is_killed_and_wiped() {
    check_crash_recovery(&EXT4).await;
}

#[tokio::test]
async fn xfs_keeps_saved_files_when_the_server_is_killed_and_wiped() {
    check_crash_recovery(&XFS).await;
}

#[tokio::test]
async fn fork_of_mounted_ext4_diverges() {
    check_fork_divergence(&EXT4).await;
}

#[tokio::test]
async fn fork_of_mounted_xfs_diverges() {
    check_fork_divergence(&XFS).await;
}
