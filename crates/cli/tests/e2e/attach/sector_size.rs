//! A device's sector size and size fit the volume without an option.

use super::device::GuestGateway;
use super::proxy::{Proxy, ProxyFault};
use super::start_cluster;
use crate::harness::Guest;

const CREATE_MBR: &str = r"printf 'n\np\n1\n2048\n+32M\nw\n' | busybox fdisk -u /dev/nbd0";
const CREATE_GPT: &str = "echo ,32M | sfdisk --quiet --label gpt /dev/nbd0";

#[tokio::test]
async fn content_mounts_with_the_sector_size_that_it_was_made_for() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    guest.run_script("mkdir mount").await;
    let layouts = [
        ("mbr", format!("{CREATE_MBR}; mkfs.ext4 -q"), "/dev/nbd0p1"),
        ("gpt", format!("{CREATE_GPT}; mkfs.ext4 -q"), "/dev/nbd0p1"),
        ("ext4", "mkfs.ext4 -q -T small".to_owned(), "/dev/nbd0"),
        ("xfs", "mkfs.xfs -q".to_owned(), "/dev/nbd0"),
    ];
    for (layout, format_command, filesystem) in layouts {
        for sector_bytes in [512, 4096] {
            let volume = format!("{layout}-{sector_bytes}");
            cluster.create_volume(&volume, 400 << 20).await;
            let arguments = format!("{volume} --device /dev/nbd0");
            let explicit_arguments = format!("{arguments} --sector-size {sector_bytes}");
            let gateway =
                GuestGateway::attach_to_cluster(&guest, &cluster, &explicit_arguments).await;
            guest
                .run_script(&format!(
                    "{format_command} {filesystem}
                    mount {filesystem} mount; echo {volume} >mount/file; umount mount"
                ))
                .await;
            gateway.terminate().await;

            let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, &arguments).await;
            let script = format!(
                "blockdev --getss /dev/nbd0; mount {filesystem} mount; cat mount/file; umount mount"
            );
            assert_eq!(guest.run_script(&script).await, format!("{sector_bytes}\n{volume}\n"));
            gateway.terminate().await;
        }
    }
}

#[tokio::test]
async fn resize_to_a_partial_sector_grows_the_device_and_allows_the_next_attach() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let mut gateway = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
    gateway.format_and_mount().await;
    cluster.run_cli("volume resize work --size 3GB").await.expect_success();
    let device = &gateway.device;
    guest
        .run_script(&format!(
            "until (($(blockdev --getsize64 {device}) == 2999996416)); do sleep 0.1; done
            resize2fs {device}; fallocate --length 2G mount/large"
        ))
        .await;
    for (arguments, expected) in
        [("work", "512\n3000000000\n"), ("work --sector-size 4096", "4096\n2999996416\n")]
    {
        guest.run_script("umount mount").await;
        gateway.terminate().await;
        gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
        gateway.check_and_remount().await;
        let script =
            format!("[[ -s mount/large ]]; blockdev --getss --getsize64 {}", gateway.device);
        assert_eq!(guest.run_script(&script).await, expected);
    }
}

#[tokio::test]
async fn opaque_container_of_a_new_volume_needs_the_option_once() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(2, "").await;
    let expect_sector_size = async |arguments: &str, expected: &str| {
        let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
        let output = guest.run_script(&format!("blockdev --getss {}", gateway.device)).await;
        assert_eq!(output.trim(), expected, "{arguments}");
        gateway.terminate().await;
    };
    let expect_refusal = async |target: &str| {
        let address = &cluster.servers[0].nbd_address;
        let script = format!("timeout 20 snapdisk attach {target} --server {address}");
        let output = guest.try_run_script(&script).await;
        assert!(output.exit_code == 1 && output.text.contains("pass --sector-size"), "{output:?}");
    };
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
    guest.run_script(&format!(r"printf 'LUKS\xba\xbe\0\1' >{}", gateway.device)).await;
    gateway.terminate().await;
    cluster.run_cli("snapshot create work@one").await.expect_success();
    expect_refusal("work").await;
    expect_sector_size("work --sector-size 4096", "4096").await;
    expect_sector_size("work", "4096").await;
    cluster.run_cli("volume fork work copy").await.expect_success();
    expect_sector_size("work --sector-size 512", "512").await;
    expect_sector_size("work", "512").await;

    expect_sector_size("copy", "4096").await;
    expect_refusal("work@one").await;
    cluster.run_cli("volume restore work@one").await.expect_success();
    expect_refusal("work").await;
}

#[tokio::test]
async fn partition_with_unknown_content_does_not_move() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let (arguments, address) = ("work --device /dev/nbd0", &cluster.servers[0].nbd_address);
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    guest.run_script("echo 2048,,83 | sfdisk --quiet /dev/nbd0; echo saved >/dev/nbd0p1").await;
    gateway.terminate().await;
    let script = format!("timeout 20 snapdisk attach {arguments} --server {address}");
    let output = guest.try_run_script(&script).await;
    assert!(output.exit_code == 1 && output.text.contains("pass --sector-size 4096"), "{output:?}");
    for option in ["--sector-size 4096", ""] {
        let arguments = format!("{arguments} {option}");
        let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, &arguments).await;
        assert_eq!(guest.run_script("head -c 5 /dev/nbd0p1; echo").await, "saved\n");
        gateway.terminate().await;
    }
}

#[tokio::test]
async fn failed_attach_keeps_the_recorded_sector_size() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let address = &cluster.servers[0].nbd_address;
    cluster.create_volume("other", 1 << 20).await;
    let arguments = "other --device /dev/nbd1";
    GuestGateway::attach_with_program(&guest, "snapdisk", "other", address, arguments).await;
    let arguments = "work --device /dev/nbd0 --sector-size 4096";
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    guest.run_script("echo 2048,,83 | sfdisk --quiet /dev/nbd0; echo saved >/dev/nbd0p1").await;
    gateway.terminate().await;

    let arguments = "work --device /dev/nbd1 --sector-size 512";
    let script = format!("snapdisk attach {arguments} --server {address}");
    let output = guest.try_run_script(&script).await;
    assert!(output.exit_code == 1 && output.text.contains("/dev/nbd1"), "{output:?}");

    GuestGateway::attach_to_cluster(&guest, &cluster, "work --device /dev/nbd0").await;
    let script = "blockdev --getss /dev/nbd0; head -c 5 /dev/nbd0p1; echo";
    assert_eq!(guest.run_script(script).await, "4096\nsaved\n");
}

#[tokio::test]
async fn timeout_of_the_sector_size_selection_exits_with_the_retry_code() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let mut outputs = Vec::new();
    for (volume, option, fault) in [
        ("record", "--sector-size 512", ProxyFault::DropSectorSizeCalls),
        ("record-and-detach", "--sector-size 512", ProxyFault::DropRequestsAfterAttach),
        ("header", "", ProxyFault::DropRequestsAfterAttach),
    ] {
        cluster.create_volume(volume, 1 << 20).await;
        let proxy = Proxy::start(&cluster, fault).await;
        let (arguments, address) = (format!("{volume} {option}"), &proxy.address);
        let script = format!("snapdisk attach {arguments} --server {address} --stall-timeout 2s");
        outputs.push(guest.try_run_script(&script).await);
        proxy.end_outage();
        GuestGateway::attach(&guest, "gateway", address, &arguments).await.terminate().await;
    }
    let exit_codes: Vec<_> = outputs.iter().map(|output| output.exit_code).collect();
    assert_eq!(exit_codes, [75; 3], "{outputs:#?}");
}

/// `run_attach` gets a command that requests 512-byte sectors through a proxy with `fault`. It must
/// end that command after the size is recorded, and before a device is connected.
async fn expect_unchanged_sector_size(
    fault: ProxyFault,
    run_attach: impl AsyncFnOnce(&Guest, &Proxy, &str),
) {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    cluster.create_volume("other", 1 << 20).await;
    let address = &cluster.servers[0].nbd_address;
    GuestGateway::attach(&guest, "other", address, "other --device /dev/nbd1").await;
    let arguments = "work --device /dev/nbd0 --sector-size 4096";
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    guest.run_script("echo 2048,,83 | sfdisk --quiet /dev/nbd0; echo saved >/dev/nbd0p1").await;
    gateway.terminate().await;

    let proxy = Proxy::start(&cluster, fault).await;
    let command = format!("snapdisk attach work --sector-size 512 --server {}", proxy.address);
    run_attach(&guest, &proxy, &command).await;

    proxy.end_outage();
    let gateway = GuestGateway::attach(&guest, "gateway", &proxy.address, "work").await;
    let output = guest.run_script(&format!("blockdev --getss {}", gateway.device)).await;
    assert_eq!(output, "4096\n", "an attach without a device changed the sector size");
}

async fn expect_unchanged_sector_size_after_signal(signal: &str) {
    let run_attach = async |guest: &Guest, proxy: &Proxy, command: &str| {
        let script = format!(
            "({command} & echo $! >failed.pid; wait $! || true; touch failed.exited) &>failed.log &
            until [[ -s failed.pid ]]; do sleep 0.1; done"
        );
        guest.run_script(&script).await;
        while !proxy.has_recorded_sector_size() {
            guest.run_script("sleep 0.1; cat failed.log; [[ ! -e failed.exited ]]").await;
        }
        let script = format!(
            "kill -{signal} $(<failed.pid); until [[ -e failed.exited ]]; do sleep 0.1; done"
        );
        guest.run_script(&script).await;
    };
    expect_unchanged_sector_size(ProxyFault::DropSectorSizeReplies, run_attach).await;
}

/// An open bug: only the gateway's memory has the replaced record.
#[tokio::test]
#[should_panic(expected = "an attach without a device changed the sector size")]
async fn attach_that_is_killed_before_the_connect_keeps_the_recorded_sector_size() {
    expect_unchanged_sector_size_after_signal("KILL").await;
}

/// An open bug: the record is restored only after a reply has confirmed its replacement.
#[tokio::test]
#[should_panic(expected = "an attach without a device changed the sector size")]
async fn interrupted_attach_keeps_the_recorded_sector_size() {
    expect_unchanged_sector_size_after_signal("TERM").await;
}

/// An open bug: no later attach repeats a restore that has timed out.
#[tokio::test]
#[should_panic(expected = "an attach without a device changed the sector size")]
async fn attach_that_fails_in_an_outage_keeps_the_recorded_sector_size() {
    let run_attach = async |guest: &Guest, proxy: &Proxy, command: &str| {
        // On a slow host, the timeout can also expire before the size is recorded.
        while !proxy.has_recorded_sector_size() {
            let script = format!("{command} --device /dev/nbd1 --stall-timeout 5s");
            let output = guest.try_run_script(&script).await;
            assert!(output.text.contains("exceeded the stall timeout"), "{output:?}");
        }
    };
    expect_unchanged_sector_size(ProxyFault::DropLaterSectorSizeCalls, run_attach).await;
}
