//! Gateways and `host` commands that see only a part of their host, as in a container.

use super::device::GuestGateway;
use super::start_cluster;
use crate::harness::{Cluster, Guest};

const ARGUMENTS: &str = "work --device /dev/nbd0 --sector-size 512";
const LOAD_LOOP_DRIVER: &str =
    "busybox insmod $TOOLS/usr/lib/uml/modules/*/kernel/drivers/block/loop.ko";
const CREATE_PARTITION: &str = r"printf 'n\np\n1\n2048\n+256M\nw\n' | busybox fdisk -u /dev/nbd0";
const WAIT_FOR_FREE_DEVICE: &str = "while [[ -e /sys/block/nbd0/backend ]]; do sleep 0.1; done";
const WITHOUT_MKNOD: &str = "setpriv --bounding-set -mknod";

/// Creates `/run/container/snapdisk`, which runs `snapdisk` through the command `prefix`. Its `/dev` is
/// `/run/dev`, a copy that gets no later nodes.
async fn create_container(guest: &Guest, prefix: &str) {
    let script = format!(
        r#"mkdir container dev; mount -t tmpfs tmpfs dev; cp -a /dev/. dev
        printf '%s\n' '#!/bin/sh -e' \
            "exec unshare --mount sh -ec 'mount --bind /run/dev /dev; exec \"\$@\"' sh \
            {prefix} $(command -v snapdisk) \"\$@\"" >container/snapdisk
        chmod +x container/snapdisk"#
    );
    guest.run_script(&script).await;
}

async fn attach_in_container<'a>(guest: &'a Guest, cluster: &Cluster) -> GuestGateway<'a> {
    let address = &cluster.servers[0].nbd_address;
    GuestGateway::attach_with_program(guest, "container/snapdisk", "gateway", address, ARGUMENTS)
        .await
}

/// An ext4 in an image file, in a btrfs, on a loop device, on a partition. The gateway has no valid
/// node for any but its own device, which `change_nodes` can make wrong instead of missing.
async fn expect_write_back_of_later_devices(prefix: &str, change_nodes: &str) {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    create_container(&guest, prefix).await;
    let gateway = attach_in_container(&guest, &cluster).await;
    guest
        .run_script(&format!(
            "{LOAD_LOOP_DRIVER}; {CREATE_PARTITION}; {change_nodes}
            mkdir outer inner; mkfs.btrfs -q /dev/nbd0p1; mount -o loop,commit=300 /dev/nbd0p1 outer
            mkfs.ext4 -q outer/image 32M; mount -o loop,commit=600 outer/image inner; sync
            head -c 1M /dev/urandom >data; cp data outer/; cp data inner/"
        ))
        .await;
    gateway.terminate().await;
    guest.run_script(&format!("umount inner; umount outer; {WAIT_FOR_FREE_DEVICE}")).await;
    GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    guest
        .run_script(
            "mount /dev/nbd0p1 outer; cmp data outer/data
            mount -o loop outer/image inner; cmp data inner/data",
        )
        .await;
}

#[tokio::test]
async fn sigterm_writes_back_devices_without_a_node() {
    expect_write_back_of_later_devices("", "true").await;
}

#[tokio::test]
async fn sigterm_writes_back_devices_whose_nodes_denote_other_devices() {
    let change_nodes = "for name in nbd0p1 loop{0..7}; do cp -a /dev/nbd5 dev/$name; done";
    expect_write_back_of_later_devices("", change_nodes).await;
}

#[tokio::test]
async fn sigterm_writes_back_devices_that_it_cannot_open() {
    expect_write_back_of_later_devices(WITHOUT_MKNOD, "true").await;
}

/// Unlike `sync`, a write-back through temporary nodes is independent of other devices.
#[tokio::test]
async fn write_back_without_a_node_waits_for_no_other_volume() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    cluster.create_volume("other", 1 << 28).await;
    let address = &cluster.servers[0].nbd_address;
    let other = GuestGateway::attach(&guest, "other", address, "other --device /dev/nbd1").await;
    other.format_and_mount().await;
    create_container(&guest, "").await;
    let gateway = attach_in_container(&guest, &cluster).await;
    guest
        .run_script(&format!(
            "{LOAD_LOOP_DRIVER}; mkdir first next; mkfs.ext4 -q /dev/nbd0
            mount -o loop,commit=600 /dev/nbd0 first; sync
            echo content | tee first/file >mount/file; kill -KILL $(<other.pid)"
        ))
        .await;
    other.wait_for_exit().await;
    gateway.terminate().await;
    GuestGateway::attach_to_cluster(&guest, &cluster, "work --device /dev/nbd2").await;
    assert_eq!(guest.run_script("mount /dev/nbd2 next; cat next/file").await, "content\n");
}

#[tokio::test]
async fn attach_refuses_a_path_that_denotes_another_device() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    create_container(&guest, "").await;
    let address = &cluster.servers[0].nbd_address;
    let attach = format!("timeout 20 container/snapdisk attach {ARGUMENTS} --server {address}");
    let output =
        guest.try_run_script(&format!("rm dev/nbd0; cp -a /dev/nbd5 dev/nbd0; {attach}")).await;
    let is_refused = output.text.contains("/dev/nbd0 is not the block device 43:0");
    assert!(output.exit_code == 1 && is_refused, "{output:?}");
    GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
}

#[tokio::test]
async fn host_free_needs_force_for_a_loop_device_without_a_node() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    create_container(&guest, "").await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    guest
        .run_script(&format!(
            "{LOAD_LOOP_DRIVER}; {CREATE_PARTITION}; mkfs.ext4 -q /dev/nbd0p1; mkdir loop
            mount -o loop /dev/nbd0p1 loop; kill -KILL $(<gateway.pid)"
        ))
        .await;
    gateway.wait_for_exit().await;
    for (prefix, expected) in [("", "is mounted"), (WITHOUT_MKNOD, "may back /dev/loop0")] {
        let script = format!("{prefix} container/snapdisk host free --all");
        let output = guest.try_run_script(&script).await;
        assert!(output.exit_code == 1 && output.text.contains(expected), "{output:?}");
    }
    GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    guest.run_script("echo content >loop/file; sync loop/file; umount loop").await;
}

/// Returns a running gateway with another `--record-dir`. The default one has the status of a dead
/// gateway of the same device and name.
async fn attach_beside_a_stale_status<'a>(guest: &'a Guest, cluster: &Cluster) -> GuestGateway<'a> {
    let dead = GuestGateway::attach_to_cluster(guest, cluster, ARGUMENTS).await;
    guest.run_script("kill -KILL $(<gateway.pid)").await;
    dead.wait_for_exit().await;
    guest.run_script(&format!("nbd-client -d /dev/nbd0; {WAIT_FOR_FREE_DEVICE}")).await;
    let arguments = format!("{ARGUMENTS} --force --record-dir records-2 --state-dir state-2");
    GuestGateway::attach_to_cluster(guest, cluster, &arguments).await
}

/// A disconnected device has size 0, so its read succeeds with no data.
const READ_DEVICE: &str = "[[ $(dd if=/dev/nbd0 count=1 iflag=direct | wc -c) == 512 ]]";

#[tokio::test]
async fn host_free_of_a_stale_status_leaves_the_device_of_a_later_gateway() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let gateway = attach_beside_a_stale_status(&guest, &cluster).await;
    guest.run_script(&format!("snapdisk host free --all; {READ_DEVICE}")).await;
    assert_eq!(guest.run_script("snapdisk host free --all").await, "Nothing to free.\n");
    gateway.terminate().await;
}

#[tokio::test]
async fn forced_attach_with_a_stale_status_leaves_the_device_of_another_cluster() {
    let guest = Guest::boot().await;
    let (cluster, other_cluster) = (start_cluster(1, "").await, start_cluster(1, "").await);
    let gateway = attach_beside_a_stale_status(&guest, &other_cluster).await;
    gateway.terminate().await;
    let arguments = format!("{ARGUMENTS} --record-dir records-2 --state-dir state-2");
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, &arguments).await;
    gateway.format_and_mount().await;
    let address = &other_cluster.servers[0].nbd_address;
    let script = format!("timeout 60 snapdisk attach {ARGUMENTS} --force --server {address}");
    let output = guest.try_run_script(&script).await;
    assert!(output.text.contains("/dev/nbd0 is in use"), "{output:?}");
    guest.run_script("echo content >mount/file; sync mount/file").await;
}

/// As under `nsenter --mount`.
#[tokio::test]
async fn host_free_with_the_procfs_of_a_container_leaves_the_device_of_a_running_gateway() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    let script = "unshare --mount sh -ec 'unshare --pid --fork mount -t proc proc /proc
        mount -t tmpfs tmpfs /run; snapdisk host free --all'";
    assert_eq!(guest.run_script(script).await, "Nothing to free.\n");
    guest.run_script(READ_DEVICE).await;
    gateway.terminate().await;
}
