//! The partition scan, the write-back and the disconnect of a kernel device.

use super::device::GuestGateway;
use super::start_cluster;
use crate::harness::{Cluster, Guest, connect_nbd};

const ARGUMENTS: &str = "work --device /dev/nbd0 --sector-size 512";
const BLOCK_MODULES: &str = "$TOOLS/usr/lib/uml/modules/*/kernel/drivers/block";
const WAIT_FOR_REQUEST: &str =
    "until grep -q '[1-9]' /sys/block/nbd0/inflight; do sleep 0.05; done";

const WAIT_FOR_FREE_DEVICE: &str = "while [[ -e /sys/block/nbd0/backend ]]; do sleep 0.1; done";

/// An invalid reply makes the driver close. System call 438 is pidfd_getfd.
pub const CLOSE_DEVICE_SOCKET: &str = r#"/usr/bin/python3 - $(<gateway.pid) <<'END'
import ctypes, os, socket, stat, sys
process = os.pidfd_open(int(sys.argv[1]))
for name in os.listdir(f"/proc/{sys.argv[1]}/fd"):
    descriptor = ctypes.CDLL(None).syscall(438, process, int(name), 0)
    if descriptor >= 0 and stat.S_ISSOCK(os.fstat(descriptor).st_mode):
        copy = socket.socket(fileno=descriptor)
        buffers = [it.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) for it in (copy, socket.socket(socket.AF_UNIX))]
        if copy.family == socket.AF_UNIX and buffers[0] > buffers[1]:
            copy.send(bytes(16))
            break
END"#;

#[tokio::test]
async fn ready_device_has_the_partitions_of_its_own_volume() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    cluster.create_volume("other", 1 << 30).await;
    let volumes = [("work", 2048), ("other", 8192)];
    for max_part in [16, 0] {
        let reload_driver =
            format!("busybox rmmod nbd; busybox insmod {BLOCK_MODULES}/nbd.ko max_part={max_part}");
        guest.run_script(&reload_driver).await;
        for is_partitioned in [false, true] {
            for (name, start_sector) in volumes {
                let arguments = ARGUMENTS.replace("work", name);
                let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, &arguments).await;
                if !is_partitioned {
                    let input = format!(r"o\nn\np\n1\n{start_sector}\n+8M\nw\n");
                    guest
                        .run_script(&format!("printf '{input}' | busybox fdisk -u /dev/nbd0"))
                        .await;
                }
                let output = guest.run_script("cat /sys/class/block/nbd0p1/start").await;
                assert_eq!(output.trim(), start_sector.to_string(), "max_part={max_part}");
                gateway.terminate().await;
            }
        }
    }
}

#[tokio::test]
async fn sigterm_writes_back_a_device_whose_socket_the_driver_has_closed() {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(1, "").await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    gateway.format_and_mount().await;
    guest
        .run_script(
            "mount -o remount,noinit_itable,commit=600 mount; sync
            head -c 1M /dev/urandom >data; cp data mount/",
        )
        .await;
    cluster.servers[0].process.pause();
    // The unanswered read delays the replacement of the socket.
    guest
        .run_script(&format!(
            "dd if=/dev/nbd0 of=/dev/null count=1 iflag=direct &>/dev/null &
            {WAIT_FOR_REQUEST}; {CLOSE_DEVICE_SOCKET}
            until grep -q 'Wrong magic' <(busybox dmesg); do sleep 0.05; done
            kill $(<gateway.pid); sleep 1"
        ))
        .await;
    cluster.servers[0].process.resume();
    let (exit_code, log) = gateway.wait_for_exit().await;
    assert_eq!(exit_code, 0, "{log}");
    GuestGateway::attach_to_cluster(&guest, &cluster, "work --device /dev/nbd1").await;
    guest
        .run_script(
            "mkdir next; mount /dev/nbd1 next; cmp data next/data
            umount mount; [[ ! -e /sys/block/nbd0/backend ]]",
        )
        .await;
}

/// Pauses the server while the next open of the mounted device would scan its partitions, and
/// first write back the metadata blocks that a journal commit has left dirty.
async fn resize_and_pause<'a>(guest: &'a Guest, cluster: &mut Cluster) -> GuestGateway<'a> {
    let gateway = GuestGateway::attach_to_cluster(guest, cluster, ARGUMENTS).await;
    gateway.format_and_mount().await;
    cluster.run_cli("volume resize work --size 2GiB").await.expect_success();
    guest
        .run_script(
            "until grep -q 'resized the device' gateway.log; do sleep 0.05; done
            echo content >mount/file; sync mount/file
            head -c 1M /dev/urandom >data; cp data mount/",
        )
        .await;
    cluster.servers[0].process.pause();
    gateway
}

#[tokio::test]
async fn gateway_that_is_killed_during_a_partition_scan_can_be_resumed() {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(1, "").await;
    let gateway = resize_and_pause(&guest, &mut cluster).await;
    guest.run_script("kill $(<gateway.pid); sleep 2; kill -KILL $(<gateway.pid)").await;
    gateway.wait_for_exit().await;
    cluster.servers[0].process.resume();
    GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    guest.run_script("sync mount/data; dd if=mount/data bs=1M iflag=direct | cmp data").await;
}

#[tokio::test]
async fn second_signal_frees_a_device_during_a_partition_scan() {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(1, "").await;
    let gateway = resize_and_pause(&guest, &mut cluster).await;
    guest.run_script("kill $(<gateway.pid); sleep 2; kill $(<gateway.pid)").await;
    let (exit_code, log) = gateway.wait_for_exit().await;
    assert!(exit_code == 1 && log.contains("interrupted"), "{log}");
    guest
        .run_script("umount mount; while [[ -e /sys/block/nbd0/backend ]]; do sleep 0.1; done")
        .await;
}

#[tokio::test]
async fn host_free_needs_force_for_a_mount_through_a_loop_device() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let mut gateway = GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    guest
        .run_script(&format!(
            r"busybox insmod {BLOCK_MODULES}/loop.ko
            printf 'n\np\n1\n2048\n+64M\nw\n' | busybox fdisk -u /dev/nbd0
            mkfs.ext4 -q /dev/nbd0p1; mkdir mount"
        ))
        .await;
    for source in ["loop,offset=1048576 /dev/nbd0", "loop /dev/nbd0p1"] {
        guest.run_script(&format!("mount -o {source} mount; kill -KILL $(<gateway.pid)")).await;
        gateway.wait_for_exit().await;
        let output = guest.try_run_script("snapdisk host free --all").await;
        assert!(output.exit_code != 0 && output.text.contains("is mounted"), "{}", output.text);
        gateway = GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
        guest.run_script("echo content >mount/file; sync mount/file; umount mount").await;
    }
}

#[tokio::test]
async fn host_free_in_a_container_leaves_the_device_of_a_running_gateway() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    let free = "mount -t tmpfs tmpfs /run; snapdisk host free --all";
    let script = format!("unshare --pid --fork --mount-proc sh -ec '{free}'");
    assert_eq!(guest.run_script(&script).await, "Nothing to free.\n");
    guest.run_script("dd if=/dev/nbd0 of=/dev/null count=1 iflag=direct").await;
    gateway.terminate().await;
}

#[tokio::test]
async fn btrfs_write_back_does_not_wait_for_the_dead_gateway_of_another_volume() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    cluster.create_volume("other", 1 << 28).await;
    let address = &cluster.servers[0].nbd_address;
    let other = GuestGateway::attach(&guest, "other", address, "other --device /dev/nbd1").await;
    other.format_and_mount().await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    let mount_outer = "mount -t btrfs /dev/nbd0 'the outer'";
    let mount_inner = "mount -o loop 'the outer/subvolume/image' inner";
    // Only another mount namespace has the mounts.
    guest
        .run_script(&format!(
            r#"busybox insmod {BLOCK_MODULES}/loop.ko
            mkfs.btrfs -q /dev/nbd0; mkdir 'the outer' inner; head -c 1M /dev/urandom >data
            unshare --mount sh -ec "{mount_outer}; btrfs subvolume create 'the outer/subvolume'
                mkfs.ext4 -q 'the outer/subvolume/image' 32M; {mount_inner}; sync
                cp data 'the outer'; cp data inner; : >written; exec sleep 1000" >holder.log 2>&1 &
            echo $! >holder.pid
            until [[ -e written ]]; do kill -0 $! || {{ cat holder.log; false; }}; sleep 0.1; done
            echo content >mount/file; kill -KILL $(<other.pid)"#
        ))
        .await;
    other.wait_for_exit().await;
    gateway.terminate().await;
    guest
        .run_script(
            "kill $(<holder.pid); while [[ -e /sys/block/nbd0/backend ]]; do sleep 0.1; done",
        )
        .await;
    GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    let script =
        format!("{mount_outer}; cmp data 'the outer/data'; {mount_inner}; cmp data inner/data");
    guest.run_script(&script).await;
}

/// A mirror with one member and no metadata has the content of that member.
#[tokio::test]
async fn sigterm_saves_a_filesystem_on_stacked_devices() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    guest
        .run_script(&format!(
            r"for module in md-mod raid1; do busybox insmod {BLOCK_MODULES}/../md/$module.ko; done
            create_mirror() (
                echo $1 >/sys/module/md_mod/parameters/new_array; cd /sys/block/$1/md
                echo raid1 >level; echo 1 >raid_disks; echo none >metadata_version
                cat /sys/class/block/$2/dev >new_dev; echo 0 >dev-$2/slot
                echo 65536 >component_size; echo active >array_state
            )
            printf 'n\np\n1\n2048\n+128M\nw\n' | busybox fdisk -u /dev/nbd0
            create_mirror md0 nbd0p1; create_mirror md1 md0
            mkfs.ext4 -q /dev/md1; mkdir mount; mount -o commit=600 /dev/md1 mount; sync
            head -c 1M /dev/urandom >data; cp data mount/"
        ))
        .await;
    gateway.terminate().await;
    GuestGateway::attach_to_cluster(&guest, &cluster, &ARGUMENTS.replace("nbd0", "nbd1")).await;
    guest.run_script("mkdir next; mount /dev/nbd1p1 next; cmp data next/data").await;
}

const WAIT_20_SECONDS_FOR_EXIT: &str =
    "timeout 20 sh -c 'until [ -s gateway.exit ]; do sleep 0.2; done'";

const WAIT_FOR_NEW_SIZE: &str = "until (($(</sys/block/nbd0/size) == 2 << 21)); do sleep 0.1; done";

/// Resizes the volume while a read of two minutes is in flight. That read creates `read.done`.
async fn resize_during_a_slow_read<'a>(guest: &'a Guest, cluster: &Cluster) -> GuestGateway<'a> {
    cluster.run_cli("volume set work --max-bandwidth 1MiB").await.expect_success();
    let gateway = GuestGateway::attach_to_cluster(guest, cluster, ARGUMENTS).await;
    let read = "dd if=/dev/nbd0 of=/dev/null bs=128M count=1 iflag=direct && : >read.done";
    guest.run_script(&format!("({read}) &>/dev/null & {WAIT_FOR_REQUEST}; sleep 3")).await;
    cluster.run_cli("volume resize work --size 2GiB").await.expect_success();
    gateway
}

async fn complete_slow_read(guest: &Guest, cluster: &Cluster) {
    cluster.run_cli("volume set work --max-bandwidth 1GiB").await.expect_success();
    let script = "timeout 90 sh -c 'until [ -e read.done ]; do sleep 0.2; done'";
    assert_eq!(guest.try_run_script(script).await.exit_code, 0, "the read did not complete");
    guest.run_script(WAIT_FOR_NEW_SIZE).await;
}

async fn kill_gateway(guest: &Guest) {
    let script = format!("kill -KILL $(<gateway.pid); {WAIT_20_SECONDS_FOR_EXIT}");
    assert_eq!(guest.try_run_script(&script).await.exit_code, 0, "the killed gateway did not exit");
}

#[tokio::test]
async fn gateway_that_is_killed_during_a_resize_exits_on_linux_6_12() {
    let guest = Guest::boot_linux_6_12().await;
    let cluster = start_cluster(1, "").await;
    resize_during_a_slow_read(&guest, &cluster).await;
    kill_gateway(&guest).await;
    GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    complete_slow_read(&guest, &cluster).await;
}

#[tokio::test]
async fn pending_resize_does_not_block_a_new_socket_on_linux_6_12() {
    let guest = Guest::boot_linux_6_12().await;
    let cluster = start_cluster(1, "").await;
    resize_during_a_slow_read(&guest, &cluster).await;
    guest.run_script(CLOSE_DEVICE_SOCKET).await;
    complete_slow_read(&guest, &cluster).await;
    guest.run_script("grep -q 'replacing it' gateway.log").await;
}

#[tokio::test]
async fn busy_device_grows_on_linux_6_12() {
    let guest = Guest::boot_linux_6_12().await;
    let cluster = start_cluster(1, "").await;
    GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    let read = "while :; do dd if=/dev/nbd0 of=/dev/null bs=4K iflag=direct; done &>/dev/null &";
    guest.run_script(&format!("{} {WAIT_FOR_REQUEST}", read.repeat(8))).await;
    cluster.run_cli("volume resize work --size 2GiB").await.expect_success();
    guest.run_script(WAIT_FOR_NEW_SIZE).await;
}

/// The gateway learns of the size when a request has just stalled.
#[tokio::test]
async fn resize_waits_for_a_request_that_has_just_stalled_on_linux_6_12() {
    let guest = Guest::boot_linux_6_12().await;
    let mut cluster = start_cluster(1, "").await;
    GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    guest
        .run_script(
            "echo 1 >/sys/block/nbd0/queue/iostats; kill -STOP $(<gateway.pid)
            dd if=/dev/nbd0 of=/dev/null count=1 iflag=direct &>/dev/null &",
        )
        .await;
    cluster.run_cli("volume resize work --size 2GiB").await.expect_success();
    cluster.servers[0].process.pause();
    guest.run_script("kill -CONT $(<gateway.pid); sleep 3").await;
    kill_gateway(&guest).await;
}

/// The gateway cannot see a request that starts between its check and the resize. Here, `iostats` is
/// off and another process takes the request from the socket, so that no race decides the result.
#[tokio::test]
#[should_panic(expected = "the killed gateway did not exit")]
async fn kill_during_a_resize_with_an_unseen_request_ends_the_gateway_on_linux_6_12() {
    let guest = Guest::boot_linux_6_12().await;
    let cluster = start_cluster(1, "").await;
    GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    let take_request = CLOSE_DEVICE_SOCKET.replace(
        "copy.send(bytes(16))",
        "import select; select.select([copy], [], []); copy.recv(28)",
    );
    guest
        .run_script(&format!(
            "echo 0 >/sys/block/nbd0/queue/iostats; kill -STOP $(<gateway.pid)
            dd if=/dev/nbd0 of=/dev/null count=1 iflag=direct &>/dev/null &
            {take_request}
            kill -CONT $(<gateway.pid)"
        ))
        .await;
    cluster.run_cli("volume resize work --size 2GiB").await.expect_success();
    guest
        .run_script(
            "until grep -qs freeze_queue /proc/$(<gateway.pid)/task/*/wchan; do sleep 0.1; done",
        )
        .await;
    kill_gateway(&guest).await;
}

#[tokio::test]
async fn disconnect_of_a_mounted_device_with_a_request_in_flight_ends_the_gateway() {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(1, "").await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    gateway.format_and_mount().await;
    cluster.servers[0].process.pause();
    let read = "dd if=/dev/nbd0 of=/dev/null count=1 iflag=direct &>/dev/null &";
    guest.run_script(&format!("{read} {WAIT_FOR_REQUEST}; nbd-client -d /dev/nbd0")).await;
    cluster.servers[0].process.resume();
    guest
        .run_script(
            "until [[ -s gateway.exit ]] || grep -q 'replacing it' gateway.log; do sleep 0.1; done
            if grep 'replacing it' gateway.log; then false; fi",
        )
        .await;
    let (exit_code, log) = gateway.wait_for_exit().await;
    assert_eq!(exit_code, 0, "{log}");
}

/// The volume must have a bandwidth limit of 1 MiB/s.
pub async fn start_stalled_reload(guest: &Guest, cluster: &mut Cluster) {
    let read = "dd if=/dev/nbd0 of=/dev/null bs=1M iflag=direct &>/dev/null &".repeat(8);
    // The gateway locks that file once its checks have passed, and then waits for the reads.
    guest
        .run_script(&format!(
            r#"{read} sleep 3; snapdisk reload work &>/dev/null &
            until grep -q ":$(stat -c %i /run/snapdisk/*/writes) " /proc/locks; do sleep 0.05; done"#
        ))
        .await;
    cluster.servers[0].process.pause();
}

#[tokio::test]
async fn second_signal_ends_a_stalled_reload() {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(1, "").await;
    cluster.run_cli("volume set work --max-bandwidth 1MiB").await.expect_success();
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    start_stalled_reload(&guest, &mut cluster).await;
    let script =
        format!("kill $(<gateway.pid); sleep 1; kill $(<gateway.pid); {WAIT_20_SECONDS_FOR_EXIT}");
    assert_eq!(guest.try_run_script(&script).await.exit_code, 0, "the second signal was ignored");
    let (exit_code, log) = gateway.wait_for_exit().await;
    assert!(exit_code == 1 && log.contains("interrupted before the detach"), "{log}");
}

/// A lock on its status directory stops the gateway right after the connect.
#[tokio::test]
async fn gateway_that_is_killed_right_after_the_connect_resumes_its_device() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let address = &cluster.servers[0].nbd_address;
    for arguments in [ARGUMENTS, "work"] {
        let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
        let directory = guest.run_script("echo -n $SNAPDISK_RECORD_DIR/status/*").await;
        gateway.terminate().await;
        guest
            .run_script(&format!(
                "{WAIT_FOR_FREE_DEVICE}; mkdir {directory}; exec 9<{directory}; flock 9
                snapdisk attach {arguments} --server {address} &>/dev/null 9<&- &
                until grep -q -- '->' /proc/locks; do sleep 0.05; done
                kill -KILL $!; wait $! || :; exec 9<&-"
            ))
            .await;
        let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
        assert_eq!(gateway.device, "/dev/nbd0");
        guest.run_script("dd if=/dev/nbd0 of=/dev/null bs=4K count=1 iflag=direct").await;
        gateway.terminate().await;
        guest.run_script(WAIT_FOR_FREE_DEVICE).await;
    }
}

#[tokio::test]
async fn write_back_of_a_covered_btrfs_mount_waits_for_no_other_volume() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    cluster.create_volume("other", 1 << 28).await;
    let address = &cluster.servers[0].nbd_address;
    let other = GuestGateway::attach(&guest, "other", address, "other --device /dev/nbd1").await;
    other.format_and_mount().await;
    GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    guest
        .run_script(
            "mkfs.btrfs -q /dev/nbd0; mkdir covered; mount -t btrfs /dev/nbd0 covered
            echo unsynced >covered/file; mount -t tmpfs tmpfs covered; echo content >mount/file; kill -KILL $(<other.pid)",
        )
        .await;
    other.wait_for_exit().await;
    let script = format!("kill $(<gateway.pid); {WAIT_20_SECONDS_FOR_EXIT}");
    let output = guest.try_run_script(&script).await;
    assert_eq!(output.exit_code, 0, "the detach waits for another volume");
    guest.run_script(&format!("umount covered; umount covered; {WAIT_FOR_FREE_DEVICE}")).await;
    GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    assert_eq!(guest.run_script("mount /dev/nbd0 covered; cat covered/file").await, "unsynced\n");
}

#[tokio::test]
async fn write_back_does_not_wait_for_a_loop_device_on_the_btrfs_of_a_dead_gateway() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    cluster.create_volume("other", 1 << 28).await;
    let address = &cluster.servers[0].nbd_address;
    let other = GuestGateway::attach(&guest, "other", address, "other --device /dev/nbd1").await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    guest
        .run_script(&format!(
            "busybox insmod {BLOCK_MODULES}/loop.ko; mkdir work other inner
            mkfs.btrfs -q /dev/nbd0; mount /dev/nbd0 work; mkfs.btrfs -q /dev/nbd1; mount /dev/nbd1 other
            mkfs.ext4 -q other/image 32M; mount -o loop other/image inner; sync
            echo content | tee work/file >inner/file; kill -KILL $(<other.pid)"
        ))
        .await;
    other.wait_for_exit().await;
    gateway.terminate().await;
    guest.run_script(&format!("umount work; {WAIT_FOR_FREE_DEVICE}")).await;
    GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    // A btrfs that stalls in the write of its superblock blocks the mount of every other btrfs.
    GuestGateway::attach(&guest, "other", address, "other --device /dev/nbd1").await;
    assert_eq!(guest.run_script("mount /dev/nbd0 work; cat work/file").await, "content\n");
}

/// The stall exceeds the time after which the write-back skips an unrelated loop device.
#[tokio::test]
async fn sigterm_saves_a_loop_device_in_an_overlayfs_after_a_stall() {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(1, "").await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    gateway.format_and_mount().await;
    guest
        .run_script(&format!(
            "busybox insmod {BLOCK_MODULES}/loop.ko
            busybox insmod {BLOCK_MODULES}/../../fs/overlayfs/overlay.ko
            mkdir merged inner next mount/{{lower,upper,work}}
            mount -t overlay -o lowerdir=mount/lower,upperdir=mount/upper,workdir=mount/work none merged
            mkfs.ext4 -q merged/image 32M; mount -o loop,commit=600 merged/image inner; sync
            head -c 1M /dev/urandom >data; cp data inner/"
        ))
        .await;
    cluster.servers[0].process.pause();
    guest.run_script("kill $(<gateway.pid); sleep 15").await;
    cluster.servers[0].process.resume();
    let (exit_code, log) = gateway.wait_for_exit().await;
    assert_eq!(exit_code, 0, "{log}");
    GuestGateway::attach_to_cluster(&guest, &cluster, "work --device /dev/nbd1").await;
    guest
        .run_script("mount /dev/nbd1 next; mount -o loop next/upper/image next/lower; cmp data next/lower/data")
        .await;
}

#[tokio::test]
async fn resize_returns_after_the_gateway_has_the_size() {
    let cluster = start_cluster(1, "").await;
    let attachment = super::socket::attach_volume(&cluster, "work --socket s").await;
    for size_gib in 2..100_u64 {
        cluster.run_cli(&format!("volume resize work --size {size_gib}GiB")).await.expect_success();
        let size_bytes = attachment.connect_client().await.get_export().size_bytes;
        assert_eq!(size_bytes, size_gib << 30, "the gateway has the previous size");
    }
}

#[tokio::test]
async fn resize_returns_after_the_device_has_grown() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    for size_gib in 2..12_u64 {
        cluster.run_cli(&format!("volume resize work --size {size_gib}GiB")).await.expect_success();
        let sector_count = guest.run_script("cat /sys/block/nbd0/size").await;
        assert_eq!(sector_count.trim(), (size_gib << 21).to_string());
    }
}

/// A thin pool commits its mappings only at a FLUSH, or once a second.
#[tokio::test]
async fn sigterm_commits_the_cached_writes_of_a_thin_volume() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    let create_pool = r#"
        create_device() { dmsetup create $1 --noudevsync --table "$2"; dmsetup mknodes; }
        create_device metadata '0 16384 linear /dev/nbd0 0'
        create_device data '0 262144 linear /dev/nbd0 16384'
        create_device pool '0 262144 thin-pool /dev/mapper/metadata /dev/mapper/data 128 0'"#;
    let open_volume = "create_device thin '0 131072 thin /dev/mapper/pool 0'";
    // The reader prevents the write-back of the last close.
    guest
        .run_script(&format!(
            r"load_module() {{
                local path=$(find $TOOLS/usr/lib/uml/modules -name $1.ko) name
                for name in $(tr '\0' '\n' <$path | sed -n 's/^depends=//p' | tr , ' '); do
                    load_module $name
                done
                [[ -d /sys/module/${{1//-/_}} ]] || busybox insmod $path
            }}
            load_module dm-thin-pool
            {create_pool}; dmsetup message pool 0 'create_thin 0'; {open_volume}
            exec 3</dev/mapper/thin
            sleep infinity &>/dev/null & echo $! >reader.pid
            head -c 1M /dev/urandom >expected; dd if=expected of=/dev/mapper/thin bs=1M; sleep 2"
        ))
        .await;
    gateway.terminate().await;
    guest
        .run_script(
            "kill $(<reader.pid); dmsetup remove --noudevsync --retry thin pool data metadata",
        )
        .await;
    GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    let script = format!("{create_pool}; {open_volume}; cmp -n 1M expected /dev/mapper/thin");
    guest.run_script(&script).await;
}

#[tokio::test]
async fn reload_behind_a_stalled_read_fails_and_does_not_block_the_device() {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(1, "").await;
    cluster.run_cli("volume set work --max-bandwidth 1MiB").await.expect_success();
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    start_stalled_reload(&guest, &mut cluster).await;
    let script =
        "timeout 90 sh -c 'until grep \"did not complete\" gateway.log; do sleep 0.2; done'";
    assert_eq!(guest.try_run_script(script).await.exit_code, 0, "the reload has no timeout");
    cluster.servers[0].process.resume();
    cluster.run_cli("volume set work --max-bandwidth 1GiB").await.expect_success();
    guest
        .run_script(
            "echo saved | dd of=/dev/nbd0 bs=4K conv=sync,fsync oflag=direct status=none
            snapdisk reload; dd if=/dev/nbd0 bs=4K count=1 iflag=direct status=none | grep -a saved",
        )
        .await;
    gateway.terminate().await;
}

#[tokio::test]
async fn detach_at_the_descriptor_limit_waits_for_the_write_back() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let gateway =
        GuestGateway::attach_to_cluster(&guest, &cluster, "work --device /dev/nbd0").await;
    // While the device is open, the write stays in the kernel's cache.
    guest
        .run_script(
            "exec 3<>/dev/nbd0; echo saved >&3
            prlimit --pid $(<gateway.pid) --nofile=3:; kill $(<gateway.pid)
            until [[ -e gateway.exit ]] || grep -q 'waiting for free resources' gateway.log; do sleep 0.1; done
            [[ -e gateway.exit ]] || prlimit --pid $(<gateway.pid) --nofile=1024:
            until [[ -e gateway.exit ]]; do sleep 0.1; done",
        )
        .await;
    let (exit_code, log) = gateway.wait_for_exit().await;
    let client = connect_nbd(&cluster.servers[0], "work").await.unwrap();
    assert_eq!(client.read(0, 5).await.unwrap(), "saved", "{log}");
    assert_eq!(exit_code, 0, "{log}");
}
