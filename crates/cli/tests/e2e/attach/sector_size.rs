//! A device has the sector size of its volume.

use super::device::GuestGateway;
use super::proxy::{Proxy, ProxyFault};
use super::start_cluster;
use crate::harness::{Cluster, Guest, connect_nbd, get_repository};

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
    for (setting, expected) in
        [("--max-iops 0", "4096\n2999996416\n"), ("--sector-size 512", "512\n3000000000\n")]
    {
        guest.run_script("umount mount").await;
        gateway.terminate().await;
        cluster.run_cli(&format!("volume set work {setting}")).await.expect_success();
        gateway = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
        gateway.check_and_remount().await;
        let script =
            format!("[[ -s mount/large ]]; blockdev --getss --getsize64 {}", gateway.device);
        assert_eq!(guest.run_script(&script).await, expected);
    }
}

async fn expect_sector_size(guest: &Guest, cluster: &Cluster, arguments: &str, expected: u64) {
    let gateway = GuestGateway::attach_to_cluster(guest, cluster, arguments).await;
    let output = guest.run_script(&format!("blockdev --getss {}", gateway.device)).await;
    assert_eq!(output, format!("{expected}\n"), "{arguments}");
    gateway.terminate().await;
}

async fn expect_refusal(guest: &Guest, cluster: &Cluster, arguments: &str, expected: &str) {
    let address = &cluster.servers[0].nbd_address;
    let script = format!("timeout 60 snapdisk attach {arguments} --server {address}");
    let output = guest.try_run_script(&script).await;
    assert!(output.exit_code == 1 && output.text.contains(expected), "{arguments}: {output:?}");
}

#[tokio::test]
async fn snapshots_forks_and_restores_carry_the_size_and_only_set_changes_it() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(2, "").await;
    let get_size = async |command| cluster.run_cli_json(command).await["sector_size_bytes"].take();
    assert_eq!(get_size("volume show work").await, 4096);
    assert_eq!(get_size("volume create unaligned --size 1049088").await, 512);
    assert_eq!(get_size("volume create disk --size 1M --sector-size 512").await, 512);
    cluster.run_cli("snapshot create disk@one").await.expect_success();
    expect_refusal(&guest, &cluster, "disk --sector-size 4096", "volume set disk").await;

    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, "disk").await;
    cluster.run_cli("volume set disk --sector-size 4096").await.expect_failure("is attached");
    gateway.terminate().await;
    cluster.run_cli("volume set disk --sector-size 1024").await.expect_failure("512 or 4096");
    assert_eq!(get_size("volume set disk --sector-size 4KiB").await, 4096);
    expect_sector_size(&guest, &cluster, "disk", 4096).await;

    assert_eq!(get_size("volume fork disk new").await, 4096);
    assert_eq!(get_size("volume fork disk@one old").await, 512);
    expect_sector_size(&guest, &cluster, "disk@one --sector-size 4096", 4096).await;
    expect_sector_size(&guest, &cluster, "disk@one", 512).await;
    cluster.run_cli("volume restore disk@one").await.expect_success();
    expect_sector_size(&guest, &cluster, "disk", 512).await;
}

#[tokio::test]
async fn container_keeps_its_sector_size_and_its_import_needs_the_option_once() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
    let header = r#"printf 'LUKS\xba\xbe\0\2%4088s{"sector_size":4096}'"#;
    guest.run_script(&format!("{header} >{}", gateway.device)).await;
    gateway.terminate().await;
    expect_refusal(&guest, &cluster, "work --sector-size 512", "has 4096-byte sectors").await;
    expect_sector_size(&guest, &cluster, "work", 4096).await;

    cluster.run_cli("volume export work image").await.expect_success();
    let get_size = async |command| cluster.run_cli_json(command).await["sector_size_bytes"].take();
    assert_eq!(get_size("volume import explicit image --sector-size 4096").await, 4096);
    assert!(get_size("volume import copy image").await.is_null());
    expect_refusal(&guest, &cluster, "copy", "has no sector size").await;
    expect_sector_size(&guest, &cluster, "copy --sector-size 4096", 4096).await;
    expect_sector_size(&guest, &cluster, "copy", 4096).await;
}

#[tokio::test]
async fn container_for_small_sectors_is_refused_on_a_default_volume() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let client = crate::harness::connect_nbd(&cluster.servers[0], "work").await.unwrap();
    client.write(0, b"LUKS\xba\xbe\0\x01"[..].into()).await.unwrap();
    drop(client);
    expect_refusal(&guest, &cluster, "work --force", "4096 if the size is correct").await;
    cluster.run_cli("volume set work --sector-size 512").await.expect_success();
    expect_sector_size(&guest, &cluster, "work", 512).await;
}

/// A limit: ciphertext without a header, as of plain dm-crypt, shows no sector size.
#[tokio::test]
#[should_panic(expected = "the device has 4096-byte sectors")]
async fn copied_content_without_a_signature_keeps_its_small_sectors() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    cluster.run_cli("volume create small --size 1MiB --sector-size 512").await.expect_success();
    let source = GuestGateway::attach_to_cluster(&guest, &cluster, "small").await;
    let script =
        format!("dd if=<(seq 200000) of={} bs=64K count=16 iflag=fullblock", source.device);
    guest.run_script(&script).await;
    source.terminate().await;
    let [source, target] = ["small", "work"].map(|name| connect_nbd(&cluster.servers[0], name));
    let (source, target) = (source.await.unwrap(), target.await.unwrap());
    target.write(0, source.read(0, 1 << 20).await.unwrap()).await.unwrap();
    target.disconnect().await;
    let copy = GuestGateway::attach_to_cluster(&guest, &cluster, "work --force").await;
    let size = guest.run_script(&format!("blockdev --getss {}", copy.device)).await;
    assert!(size == "512\n", "the device has {}-byte sectors", size.trim());
}

#[tokio::test]
async fn import_selects_the_sector_size_that_the_image_proves() {
    let cluster = Cluster::start(1).await;
    // The partition fits the image only with 512-byte sectors, and the volume with both sizes.
    let mbr = [(454, &[1, 0, 0, 0, 0, 4][..]), (510, &[0x55, 0xaa])];
    let gpt = [mbr[0], mbr[1], (450, &[0xee]), (4096, b"EFI PART")];
    for (name, fields, expected) in
        [("mbr", &mbr[..], 512), ("gpt", &gpt, 4096), ("raw", &[], 4096)]
    {
        let mut image = vec![0; 1 << 20];
        for (offset, bytes) in fields {
            image[*offset..][..bytes.len()].copy_from_slice(bytes);
        }
        std::fs::write(cluster.get_directory().join(name), image).unwrap();
        let volume = cluster.run_cli_json(&format!("volume import {name} {name} --size 1G")).await;
        assert_eq!(volume["sector_size_bytes"], expected, "{name}");
    }
}

#[tokio::test]
async fn leftover_signature_does_not_move_a_partition() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let run_on_device = async |option: &str, script: &str| {
        let arguments = format!("work --device /dev/nbd0 {option}");
        let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, &arguments).await;
        let output = guest.run_script(&format!("{script}\nhead -c 6 /dev/nbd0p1")).await;
        assert_eq!(output, "saved\n", "{arguments}");
        gateway.terminate().await;
    };
    // With 512-byte sectors, the partition would start at the XFS signature.
    let script = "echo 2048,,83 | sfdisk --quiet /dev/nbd0; echo saved >/dev/nbd0p1
        printf XFSB | dd of=/dev/nbd0 bs=1M seek=1 status=none";
    run_on_device("", script).await;
    expect_refusal(&guest, &cluster, "work", "pass --sector-size 4096").await;
    run_on_device("--sector-size 4096", "").await;
    run_on_device("", "").await;
}

#[tokio::test]
async fn copied_mbr_without_a_known_filesystem_is_refused_with_the_default_size() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let mut mbr = vec![0; 512];
    // The start sector and the sector count are both 2048.
    mbr[454..462].copy_from_slice(&2048u32.to_le_bytes().repeat(2));
    mbr[510..].copy_from_slice(&[0x55, 0xaa]);
    let client = connect_nbd(&cluster.servers[0], "work").await.unwrap();
    client.write(0, mbr.into()).await.unwrap();
    client.disconnect().await;
    expect_refusal(&guest, &cluster, "work", "made for 512-byte sectors").await;
    cluster.run_cli("volume set work --sector-size 512").await.expect_success();
    expect_sector_size(&guest, &cluster, "work", 512).await;
}

#[tokio::test]
async fn first_device_of_an_older_volume_records_its_sector_size() {
    let guest = Guest::boot().await;
    let mut cluster = Cluster::start(0).await;
    cluster.add_server_of_release(Some("snapdisk-format-3")).await;
    assert_eq!(cluster.create_volume("work", 1 << 30).await.sector_size_bytes, None);
    let arguments = "work --device /dev/nbd0";
    for script in ["echo ,32M | sfdisk --quiet /dev/nbd0; echo saved >/dev/nbd0p1", ""] {
        let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
        assert_eq!(guest.run_script(&format!("{script}\nhead -c 6 /dev/nbd0p1")).await, "saved\n");
        gateway.terminate().await;
    }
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

#[tokio::test]
async fn attach_that_gets_no_reply_to_its_request_keeps_the_sector_size() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let arguments = "work --device /dev/nbd0 --sector-size 4096";
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    guest.run_script("echo 2048,,83 | sfdisk --quiet /dev/nbd0; echo saved >/dev/nbd0p1").await;
    gateway.terminate().await;

    let proxy = Proxy::start(&cluster, ProxyFault::DropSectorSizeReplies).await;
    let command = format!("snapdisk attach work --sector-size 512 --server {}", proxy.address);
    // On a slow host, the timeout can also expire before a server executes the call.
    while !proxy.has_relayed_sector_size_call() {
        let output = guest.try_run_script(&format!("{command} --stall-timeout 5s")).await;
        assert!(output.text.contains("exceeded the stall timeout"), "{output:?}");
    }
    proxy.end_outage();
    let gateway = GuestGateway::attach(&guest, "gateway", &proxy.address, "work").await;
    let output = guest.run_script(&format!("blockdev --getss {}", gateway.device)).await;
    assert_eq!(output, "4096\n", "an attach without a device changed the sector size");
}

/// An open bug of that release: its gateway retries every rejection that does not end its attachment.
#[tokio::test]
#[should_panic(expected = "the gateway retried until its stall timeout")]
async fn gateway_of_format_3_exits_at_the_refusal_of_its_sector_size() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    cluster.run_cli("volume create fixed --size 1GiB --sector-size 4096").await.expect_success();
    let script = format!(
        "{} attach fixed --sector-size 512 --stall-timeout 10s --server {}",
        get_repository().join("target/test-tools/bin/snapdisk-format-3").display(),
        cluster.servers[0].nbd_address
    );
    let output = guest.try_run_script(&script).await;
    assert!(output.exit_code != 0 && output.text.contains("has 4096-byte sectors"), "{output:?}");
    assert!(!output.text.contains("stall timeout"), "the gateway retried until its stall timeout");
}
