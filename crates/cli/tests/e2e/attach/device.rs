//! The life cycle of a kernel device.

use super::device_operations::CLOSE_DEVICE_SOCKET;
use super::{Fault, VOLUME_BYTES, inject_fault, start_cluster};
use crate::harness::{Cluster, Guest};

/// A gateway in the guest. Its files are `/run/NAME.{log,pid,exit}`.
pub struct GuestGateway<'a> {
    guest: &'a Guest,
    name: String,
    pub device: String,
}

impl<'a> GuestGateway<'a> {
    pub async fn attach(guest: &'a Guest, name: &str, address: &str, arguments: &str) -> Self {
        Self::attach_with_program(guest, "snapdisk", name, address, arguments).await
    }

    pub async fn attach_with_program(
        guest: &'a Guest,
        program: &str,
        name: &str,
        address: &str,
        arguments: &str,
    ) -> Self {
        let script = format!(
            "rm -f {name}.device {name}.exit {name}.pid
            (
                {program} attach {arguments} --server {address} >{name}.device 2>{name}.log &
                echo $! >{name}.pid
                wait $! && echo 0 >{name}.exit || echo $? >{name}.exit
            ) &>/dev/null &
            until [[ -s {name}.device && -s {name}.pid ]]; do
                [[ ! -e {name}.exit ]] || {{ cat {name}.log; exit 1; }}
                sleep 0.1
            done
            cat {name}.device"
        );
        let device = guest.run_script(&script).await.trim().to_owned();
        Self { guest, name: name.to_owned(), device }
    }

    pub async fn attach_to_cluster(guest: &'a Guest, cluster: &Cluster, arguments: &str) -> Self {
        Self::attach(guest, "gateway", &cluster.servers[0].nbd_address, arguments).await
    }

    pub async fn format_and_mount(&self) {
        let device = &self.device;
        self.guest
            .run_script(&format!("mkfs.ext4 -q {device}; mkdir -p mount; mount {device} mount"))
            .await;
    }

    /// The first mount replays the journal after an unclean end.
    pub async fn check_and_remount(&self) {
        let device = &self.device;
        let script = format!(
            "mountpoint -q mount || mount {device} mount
            umount mount; e2fsck -fn {device}; mount {device} mount"
        );
        self.guest.run_script(&script).await;
    }

    pub async fn terminate(&self) {
        self.guest.run_script(&format!("kill $(<{}.pid)", self.name)).await;
        let (exit_code, log) = self.wait_for_exit().await;
        assert_eq!(exit_code, 0, "{log}");
    }

    /// Returns the exit code and the log.
    pub async fn wait_for_exit(&self) -> (u8, String) {
        let name = &self.name;
        let script =
            format!("until [[ -s {name}.exit ]]; do sleep 0.1; done; cat {name}.{{exit,log}}");
        let output = self.guest.run_script(&script).await;
        let (exit_code, log) = output.split_once('\n').unwrap();
        (exit_code.parse().unwrap(), log.to_owned())
    }
}

#[tokio::test]
async fn sigterm_saves_a_mounted_filesystem_and_snapshots_are_read_only() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let gateway =
        GuestGateway::attach_to_cluster(&guest, &cluster, "work --device /dev/nbd3").await;
    assert_eq!(gateway.device, "/dev/nbd3");
    let queue = "cd /sys/block/nbd3/queue; cat write_cache fua; (($(<discard_max_bytes) > 0))";
    assert_eq!(guest.run_script(queue).await, "write back\n1\n");
    gateway.format_and_mount().await;
    guest.run_script("head -c 5M /dev/urandom >data; cp data mount/").await;
    gateway.terminate().await;
    guest.run_script("umount mount").await;

    let gateway =
        GuestGateway::attach_to_cluster(&guest, &cluster, "work --device /dev/nbd3").await;
    gateway.check_and_remount().await;
    guest.run_script("cmp data mount/data; umount mount; nbd-client -d /dev/nbd3").await;
    assert_eq!(gateway.wait_for_exit().await.0, 0);

    cluster.run_cli("snapshot create work@one").await.expect_success();
    let snapshot = GuestGateway::attach_to_cluster(&guest, &cluster, "work@one").await;
    let device = &snapshot.device;
    guest
        .run_script(&format!(
            "[[ $(blockdev --getro {device}) == 1 ]]
            mount -o ro,noload {device} mount; cmp data mount/data; umount mount"
        ))
        .await;
    snapshot.terminate().await;
}

#[tokio::test]
async fn sigterm_saves_the_filesystems_on_partitions() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let arguments = "work --device /dev/nbd0 --sector-size 512";
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    guest
        .run_script(
            r"printf 'n\np\n1\n2048\n+256M\nw\n' | busybox fdisk -u /dev/nbd0
            mkfs.ext4 -q /dev/nbd0p1; mkdir mount; mount /dev/nbd0p1 mount
            head -c 1M /dev/urandom >data; cp data mount/",
        )
        .await;
    gateway.terminate().await;
    guest.run_script("umount mount").await;
    GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    // The kernel reads the partition table when the device is opened.
    guest.run_script(": </dev/nbd0; mount /dev/nbd0p1 mount; cmp data mount/data").await;
}

#[tokio::test]
async fn sigterm_saves_a_mounted_btrfs_filesystem() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let arguments = "work --device /dev/nbd0";
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    guest
        .run_script(
            "mkfs.btrfs -q /dev/nbd0; mkdir mount; mount -t btrfs /dev/nbd0 mount
            head -c 1M /dev/urandom >data; cp data mount/",
        )
        .await;
    gateway.terminate().await;
    guest.run_script("umount mount").await;
    GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    guest.run_script("mount -t btrfs /dev/nbd0 mount; cmp data mount/data").await;
}

#[tokio::test]
async fn sigterm_saves_the_filesystems_on_loop_devices() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let arguments = "work --device /dev/nbd0 --sector-size 512";
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    // The outer loop device is backed by the NBD device, and the inner one by a file.
    let mount_outer = "mount -o loop,offset=1048576 /dev/nbd0 outer";
    let mount_inner = "mount -o loop outer/image inner";
    guest
        .run_script(&format!(
            "busybox insmod $TOOLS/usr/lib/uml/modules/*/kernel/drivers/block/loop.ko
            mkdir outer inner; mkfs.ext4 -q -E offset=1048576 /dev/nbd0 256M; {mount_outer}
            mkfs.ext4 -q outer/image 32M; {mount_inner}; sync
            head -c 1M /dev/urandom >data; cp data outer/; cp data inner/"
        ))
        .await;
    gateway.terminate().await;
    guest.run_script("umount inner outer").await;
    GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    guest
        .run_script(&format!(
            "{mount_outer}; cmp data outer/data; {mount_inner}; cmp data inner/data"
        ))
        .await;
}

#[tokio::test]
async fn stalled_loop_device_of_another_volume_does_not_block_the_detach() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    cluster.create_volume("other", 1 << 20).await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
    let uri = cluster.servers[0].get_uri("other");
    // FUSE caches a file's attributes for 1 s.
    guest
        .run_script(&format!(
            "modules=$(echo $TOOLS/usr/lib/uml/modules/*/kernel)
            busybox insmod $modules/drivers/block/loop.ko
            [[ -e /dev/fuse ]] || busybox insmod $modules/fs/fuse/fuse.ko
            mkdir fuse; nbdfuse fuse/disk {uri} &>/dev/null &
            until [[ -e fuse/disk ]]; do kill -0 $!; sleep 0.1; done
            losetup -f fuse/disk; kill -STOP $!; sleep 2"
        ))
        .await;
    gateway.terminate().await;
}

#[tokio::test]
async fn forced_attach_leaves_the_device_of_an_attachment_that_it_did_not_end() {
    let guest = Guest::boot().await;
    let (cluster, other_cluster) = (start_cluster(1, "").await, start_cluster(1, "").await);
    cluster.run_cli("snapshot create work@one").await.expect_success();
    for (target, second_cluster) in [("work", &other_cluster), ("work@one --ephemeral", &cluster)] {
        let arguments = format!("{target} --device /dev/nbd0");
        let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, &arguments).await;
        gateway.format_and_mount().await;
        let address = &second_cluster.servers[0].nbd_address;
        let attach = format!("snapdisk attach {arguments} --force --server {address}");
        let output = guest.try_run_script(&attach).await;
        assert_ne!(output.exit_code, 0, "{}", output.text);
        guest.run_script("echo content >mount/file; sync mount/file; umount mount").await;
        gateway.terminate().await;
    }
}

#[tokio::test]
async fn partial_last_block_is_reachable() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    cluster.run_cli("volume create odd --size 1049088").await.expect_success();
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, "odd").await;
    let device = &gateway.device;
    guest
        .run_script(&format!(
            "head -c 512 /dev/urandom >data; dd if=data of={device} seek=2048 oflag=direct
            dd if={device} skip=2048 iflag=direct | cmp data"
        ))
        .await;
}

#[tokio::test]
async fn fstrim_fails_after_the_stall_timeout_and_the_device_is_reusable() {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(1, "").await;
    let gateway =
        GuestGateway::attach_to_cluster(&guest, &cluster, "work --stall-timeout 5s").await;
    gateway.format_and_mount().await;
    // Background initialization of inode tables would fail first, and the kernel's rate limit
    // would then suppress the message about the discard.
    guest.run_script("mount -o remount,noinit_itable mount").await;
    guest.run_script("head -c 1M /dev/urandom >data; cp data mount/; sync").await;
    cluster.servers[0].process.pause();
    let kill_server = async {
        let in_flight = format!("/sys/block/{}/inflight", &gateway.device["/dev/".len()..]);
        guest.run_script(&format!("until grep -q '[1-9]' {in_flight}; do sleep 0.05; done")).await;
        cluster.servers[0].wipe();
    };
    // ext4 does not pass a failed discard on to fstrim's exit code.
    tokio::join!(guest.try_run_script("fstrim mount"), kill_server);
    guest.run_script("busybox dmesg | grep 'I/O error.*DISCARD'").await;
    let (exit_code, log) = gateway.wait_for_exit().await;
    assert!(exit_code != 0 && log.contains("stall timeout of 5s"), "{log}");
    guest.run_script("umount mount").await;

    cluster.servers[0].restart().await;
    cluster.run_cli("detach work --force").await.expect_success();
    let arguments = format!("work --device {}", gateway.device);
    GuestGateway::attach_to_cluster(&guest, &cluster, &arguments).await.check_and_remount().await;
    guest.run_script("cmp data mount/data").await;
}

#[tokio::test]
async fn gateway_without_state_never_resumes_a_mounted_device() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
    gateway.format_and_mount().await;
    guest.run_script("echo saved >mount/file; sync; kill -KILL $(<gateway.pid)").await;
    gateway.wait_for_exit().await;
    guest.run_script("rm -r /run/snapdisk").await;

    let arguments = format!("work --force --device {}", gateway.device);
    let address = &cluster.servers[0].nbd_address;
    let output =
        guest.try_run_script(&format!("snapdisk attach {arguments} --server {address}")).await;
    assert!(output.exit_code != 0 && output.text.contains("is in use"), "{}", output.text);
    assert_ne!(guest.try_run_script("echo lost >>mount/file; sync mount/file").await.exit_code, 0);
    guest.run_script("umount mount").await;
    GuestGateway::attach_to_cluster(&guest, &cluster, &arguments).await.check_and_remount().await;
    assert_eq!(guest.run_script("cat mount/file").await, "saved\n");
}

#[tokio::test]
async fn fenced_gateway_leaves_the_device_of_its_successor_connected() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let old_gateway = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
    guest.run_script("kill -STOP $(<gateway.pid)").await;
    let arguments = format!("work --force --device {}", old_gateway.device);
    let address = &cluster.servers[0].nbd_address;
    let gateway = GuestGateway::attach(&guest, "successor", address, &arguments).await;
    guest.run_script("kill -CONT $(<gateway.pid)").await;
    old_gateway.wait_for_exit().await;
    gateway.format_and_mount().await;
    gateway.check_and_remount().await;
}

#[tokio::test]
async fn resize_under_load_reaches_the_device_across_a_failover() {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(2, "").await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
    gateway.format_and_mount().await;
    let (device, size_bytes) = (&gateway.device, 2 * VOLUME_BYTES);
    let workload = format!(
        "head -c 256K /dev/urandom >data; touch started
        until cp data mount/ && sync mount/data && (($(blockdev --getsize64 {device}) == {size_bytes}))
        do :; done"
    );
    let command = cluster.create_command(&["volume", "resize", "work", "--size", "2GiB"]);
    let resize = async {
        guest.run_script("until [[ -e started ]]; do sleep 0.1; done").await;
        let resize = crate::harness::run_command(command);
        tokio::join!(resize, inject_fault(&mut cluster, Fault::Kill)).0.expect_success();
    };
    guest.run_script_during(&workload, resize).await;
    guest.run_script(&format!("resize2fs {device}; fallocate --length 1500M mount/large")).await;
    gateway.check_and_remount().await;
    guest
        .run_script("cmp data mount/data; if busybox dmesg | grep 'I/O error'; then exit 1; fi")
        .await;
}

#[tokio::test]
async fn trimmed_fork_survives_compaction_and_collection() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(2, "").await;
    let parent = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
    parent.format_and_mount().await;
    guest
        .run_script(
            "cd mount; for index in {10..49}; do head -c 300K /dev/urandom >file-$index; done
            sha256sum file-* >/run/sums; cd ..; umount mount",
        )
        .await;
    parent.terminate().await;
    cluster.run_cli("snapshot create work@one").await.expect_success();
    cluster.run_cli("volume fork work@one fork").await.expect_success();
    let fork = GuestGateway::attach_to_cluster(&guest, &cluster, "fork").await;
    fork.check_and_remount().await;
    guest.run_script("rm mount/file-?[1-9]; sync; fstrim mount; umount mount").await;
    fork.terminate().await;
    cluster.run_cli("gc").await.expect_success();

    for (target, pattern) in [("fork", "0$"), ("work", "file"), ("work@one", "file")] {
        let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, target).await;
        let device = &gateway.device;
        guest
            .run_script(&format!(
                "e2fsck -fn {device}; mount -o ro,noload {device} mount
                diff <(cd mount; sha256sum file-*) <(grep '{pattern}' sums); umount mount"
            ))
            .await;
        gateway.terminate().await;
    }
}

#[tokio::test]
async fn writeback_completes_under_memory_pressure() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let gateway =
        GuestGateway::attach_to_cluster(&guest, &cluster, "work --write-buffer 16MiB").await;
    gateway.format_and_mount().await;
    // 80 MiB remain for 256 MiB of dirty pages, so allocations must wait for the device.
    guest
        .run_script(
            "grep -q '^VmLck:.* [1-9]' /proc/$(<gateway.pid)/status
            if grep WARN gateway.log; then exit 1; fi
            mkdir reserved; mount -t tmpfs -o size=100% tmpfs reserved
            available=$(grep MemAvailable /proc/meminfo | tr -dc 0-9)
            fallocate --length $((available - 80 * 1024))K reserved/file
            head -c 256M < <(yes snapdisk) >mount/file",
        )
        .await;
    gateway.check_and_remount().await;
    guest.run_script("cmp mount/file <(yes snapdisk | head -c 256M)").await;
}

#[tokio::test]
async fn missing_privilege_and_driver_are_explained() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let attach = format!("snapdisk attach work --server {}", cluster.servers[0].nbd_address);
    for (prefix, expected_text) in [
        ("setpriv --bounding-set -sys_admin", "run as root"),
        ("timeout 60 setpriv --bounding-set -sys_resource", "without CAP_SYS_RESOURCE"),
        ("busybox rmmod nbd;", "modprobe nbd"),
    ] {
        let output = guest.try_run_script(&format!("{prefix} {attach}")).await;
        assert!(output.exit_code != 0 && output.text.contains(expected_text), "{}", output.text);
    }
    assert_eq!(cluster.create_client().get_volume("work").await.unwrap().attachment, None);
}

#[tokio::test]
async fn sector_size_of_the_environment_applies_to_a_device() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let (program, address) = ("SNAPDISK_SECTOR_SIZE=512 snapdisk", &cluster.servers[0].nbd_address);
    cluster.create_volume("other", 1 << 20).await;
    for (arguments, expected) in [("work", "512\n"), ("other --sector-size 4096", "4096\n")] {
        let arguments = format!("{arguments} --device /dev/nbd0");
        let gateway =
            GuestGateway::attach_with_program(&guest, program, "gateway", address, &arguments)
                .await;
        let script = "cat /sys/block/nbd0/queue/logical_block_size";
        assert_eq!(guest.run_script(script).await, expected);
        gateway.terminate().await;
    }
}

#[tokio::test]
async fn resume_of_a_disconnected_device_names_the_cause() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let arguments = "work --device /dev/nbd0";
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    gateway.format_and_mount().await;
    guest.run_script("echo saved >mount/file; sync; kill -KILL $(<gateway.pid)").await;
    gateway.wait_for_exit().await;
    let address = &cluster.servers[0].nbd_address;
    let script = format!("nbd-client -d /dev/nbd0; snapdisk attach {arguments} --server {address}");
    let output = guest.try_run_script(&script).await;
    assert!(output.exit_code == 1 && output.text.contains("has been disconnected"), "{output:?}");

    guest.run_script("umount mount").await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    gateway.check_and_remount().await;
    assert_eq!(guest.run_script("cat mount/file").await, "saved\n");
}

#[tokio::test]
async fn resume_of_one_of_several_devices_of_a_snapshot_needs_its_path() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    cluster.run_cli("snapshot create work@one").await.expect_success();
    let address = &cluster.servers[0].nbd_address;
    let first = GuestGateway::attach(&guest, "first", address, "work@one").await;
    let second = GuestGateway::attach(&guest, "second", address, "work@one").await;
    guest.run_script("kill -KILL $(cat first.pid second.pid)").await;
    first.wait_for_exit().await;
    second.wait_for_exit().await;
    let script = format!("timeout 20 snapdisk attach work@one --server {address}");
    let output = guest.try_run_script(&script).await;
    assert!(output.exit_code == 1 && output.text.contains("pass --device"), "{output:?}");
    let arguments = format!("work@one --device {}", second.device);
    GuestGateway::attach(&guest, "second", address, &arguments).await;
    let resumed = GuestGateway::attach(&guest, "first", address, "work@one").await;
    assert_eq!(resumed.device, first.device);
}

#[tokio::test]
async fn new_sandbox_leaves_the_snapshot_device_of_a_killed_gateway() {
    attach_in_new_sandbox(Guest::boot().await).await;
}

#[tokio::test]
async fn new_sandbox_leaves_the_snapshot_device_of_a_killed_gateway_on_linux_6_12() {
    attach_in_new_sandbox(Guest::boot_linux_6_12().await).await;
}

async fn attach_in_new_sandbox(guest: Guest) {
    let cluster = start_cluster(1, "").await;
    cluster.run_cli("snapshot create work@one").await.expect_success();
    let (program, address) = ("unshare --mount snapdisk", &cluster.servers[0].nbd_address);
    let attach = async |name, arguments: &str| {
        GuestGateway::attach_with_program(&guest, program, name, address, arguments).await
    };
    let first = attach("first", "work@one").await;
    guest.run_script("kill -KILL $(<first.pid)").await;
    first.wait_for_exit().await;
    for program in [program, "snapdisk"] {
        let script = format!("timeout 20 {program} attach work@one --server {address}");
        let output = guest.try_run_script(&script).await;
        assert!(
            output.exit_code == 1 && output.text.contains("pass --device"),
            "another sandbox took the device: {output:?}"
        );
    }
    attach("second", "work@one --device /dev/nbd7").await.terminate().await;
    let device = &first.device;
    attach("first", &format!("work@one --device {device}")).await;
    let read = format!("dd if={device} of=/dev/null bs=4K count=1 iflag=direct");
    guest.run_script(&format!("grep 'resumed the attachment' first.log; {read}")).await;
}

#[tokio::test]
async fn snapshot_device_is_resumed_after_the_oldest_process_of_its_sandbox_has_exited() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    cluster.run_cli("snapshot create work@one").await.expect_success();
    let address = &cluster.servers[0].nbd_address;
    let script = format!(
        "unshare --mount bash -c 'for name in first second; do
            snapdisk attach work@one --server {address} >$name.device 2>$name.log &
            echo $! >$name.pid; wait $!; touch $name.exited
        done &
        until [[ -s first.device && -s first.pid || -e first.exited ]]; do sleep 0.1; done' &>/dev/null
        kill -KILL $(<first.pid)
        until [[ -s second.device || -e second.exited ]]; do sleep 0.1; done
        cat second.log; cmp first.device second.device; grep 'resumed the attachment' second.log"
    );
    guest.run_script(&script).await;
}

/// `retain_namespace` must keep the namespace of the only process `first.pid`, and set `path` to it.
async fn resume_in_retained_namespace(guest: Guest, retain_namespace: &str) {
    let cluster = start_cluster(1, "").await;
    cluster.run_cli("snapshot create work@one").await.expect_success();
    let (program, address) = ("unshare --mount snapdisk", &cluster.servers[0].nbd_address);
    GuestGateway::attach_with_program(&guest, program, "first", address, "work@one").await;
    let script = format!(
        "{retain_namespace}; kill -KILL $(<first.pid)
        until [[ -s first.exit ]]; do sleep 0.1; done
        (
            nsenter --mount=$path snapdisk attach work@one --server {address} || true
            touch second.exited
        ) >second.device 2>second.log &
        until [[ -s second.device || -e second.exited ]]; do sleep 0.1; done
        cat second.log"
    );
    let log = guest.run_script(&script).await;
    assert!(
        !log.contains("in another sandbox"),
        "the resume was refused in the device's own sandbox: {log}"
    );
    assert!(log.contains("resumed the attachment"), "{log}");
    guest.run_script("cmp first.device second.device").await;
}

#[tokio::test]
async fn snapshot_device_is_resumed_after_all_processes_of_its_sandbox_have_exited() {
    let script = "exec 9</proc/$(<first.pid)/ns/mnt; path=/proc/self/fd/9";
    resume_in_retained_namespace(Guest::boot().await, script).await;
}

const START_LATER_PROCESS: &str = "nsenter --mount --target $(<first.pid) sleep 1000 &>/dev/null &
    until [[ $(</proc/$!/comm) == sleep ]]; do sleep 0.1; done; path=/proc/$!/ns/mnt";

#[tokio::test]
async fn snapshot_device_is_resumed_in_a_sandbox_with_only_later_processes_on_linux_6_12() {
    resume_in_retained_namespace(Guest::boot_linux_6_12().await, START_LATER_PROCESS).await;
}

/// An open bug: before Linux 6.8, nothing distinguishes this namespace from a later one with its inode.
#[tokio::test]
#[should_panic(expected = "the resume was refused in the device's own sandbox")]
async fn snapshot_device_is_resumed_in_a_sandbox_with_only_later_processes() {
    resume_in_retained_namespace(Guest::boot().await, START_LATER_PROCESS).await;
}

#[tokio::test]
async fn snapshot_device_is_resumed_in_its_own_sandbox() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    cluster.run_cli("snapshot create work@one").await.expect_success();
    let address = &cluster.servers[0].nbd_address;
    let script = format!(
        "unshare --mount bash -c 'for name in first second; do
            snapdisk attach work@one --server {address} >$name.device 2>$name.log &
            until [[ -s $name.device ]]; do kill -0 $! || exit 1; sleep 0.1; done
            kill -KILL $!; wait
        done'
        cmp first.device second.device; grep 'resumed the attachment' second.log"
    );
    guest.run_script(&script).await;
}

#[tokio::test]
async fn device_is_served_if_the_parent_ignores_sigchld() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let (program, address) = ("env --ignore-signal=CHLD snapdisk", &cluster.servers[0].nbd_address);
    let gateway = GuestGateway::attach_with_program(&guest, program, "gateway", address, "work");
    gateway.await.terminate().await;
}

#[tokio::test]
async fn request_is_resent_after_the_driver_closes_the_socket_with_no_resume() {
    expect_resend_with_no_resume("").await;
}

/// An open bug: with a request timeout, the driver resends a request only when that expires.
#[tokio::test]
#[should_panic(expected = "the request was not resent")]
async fn request_is_resent_with_no_resume_and_a_short_stall_timeout() {
    expect_resend_with_no_resume("--stall-timeout 10m").await;
}

async fn expect_resend_with_no_resume(options: &str) {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(1, "").await;
    let arguments = format!("work --device /dev/nbd0 --no-resume {options}");
    GuestGateway::attach_to_cluster(&guest, &cluster, &arguments).await;
    cluster.servers[0].process.pause();
    guest
        .run_script(&format!(
            "(dd if=/dev/nbd0 of=/dev/null bs=4K count=1 iflag=direct; touch completed) &>/dev/null &
            until grep -q '[1-9]' /sys/block/nbd0/inflight; do sleep 0.05; done
            {CLOSE_DEVICE_SOCKET}
            until grep -q 'Wrong magic' <(busybox dmesg); do sleep 0.05; done"
        ))
        .await;
    cluster.servers[0].process.resume();
    guest.run_script("until grep -q 'replacing it' gateway.log; do sleep 0.1; done").await;
    let script = "timeout 20 bash -c 'until [[ -e completed ]]; do sleep 0.1; done'";
    assert_eq!(guest.try_run_script(script).await.exit_code, 0, "the request was not resent");
}
