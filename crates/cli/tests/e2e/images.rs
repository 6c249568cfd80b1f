//! `snapdisk volume import` and `snapdisk volume export`.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};

use serde_json::json;

use crate::harness::{Cluster, run_qemu_io};

const MIB: u64 = 1 << 20;

#[tokio::test]
async fn round_trip_of_a_sparse_image_copies_only_its_data() {
    let cluster = Cluster::start(1).await;
    let size_bytes = 100 << 30;
    let data: Vec<u8> = (0..5 * MIB).map(|index| (index % 251) as u8).collect();
    let offsets = [0, (1 << 30) - 1000, size_bytes - 5 * MIB];
    let input = File::create(cluster.get_directory().join("input.raw")).unwrap();
    for offset in offsets {
        input.write_all_at(&data, offset).unwrap();
    }
    input.write_all_at(&vec![0; 32 * MIB as usize], 50 << 30).unwrap();

    assert_eq!(
        cluster.run_cli_json("volume import base input.raw").await["size_bytes"],
        size_bytes
    );
    cluster.run_cli("volume export base output.raw").await.expect_success();
    assert_eq!(cluster.run_cli_json("snapshot list base").await, json!([]));
    let output = File::open(cluster.get_directory().join("output.raw")).unwrap();
    let metadata = output.metadata().unwrap();
    assert_eq!(metadata.len(), size_bytes);
    assert!(metadata.blocks() * 512 < 20 * MIB, "{} sectors are allocated", metadata.blocks());
    for offset in offsets {
        let mut actual = vec![0; data.len()];
        output.read_exact_at(&mut actual, offset).unwrap();
        assert!(actual == data, "the data at offset {offset} differs");
    }
}

#[tokio::test]
async fn pads_an_unaligned_image_and_exports_a_snapshot() {
    let cluster = Cluster::start(1).await;
    fs::write(cluster.get_directory().join("input.raw"), [9; 700]).unwrap();
    let volume = cluster.run_cli_json("volume import base input.raw").await;
    cluster.run_cli("snapshot create base@imported").await.expect_success();
    run_qemu_io(volume["uri"].as_str().unwrap(), &["write -P 1 0 512"]).await.expect_success();
    cluster.run_cli("volume export base@imported output.raw").await.expect_success();
    let output = fs::read(cluster.get_directory().join("output.raw")).unwrap();
    assert_eq!(output, [[9; 700].as_slice(), &[0; 324]].concat());
}

#[tokio::test]
async fn refusals_leave_no_volume_and_no_file() {
    let cluster = Cluster::start(1).await;
    cluster.create_volume("work", MIB).await;
    fs::write(cluster.get_directory().join("disk.qcow2"), b"QFI\xfb\0\0\0\x03").unwrap();
    fs::write(cluster.get_directory().join("disk.raw"), [1; 8192]).unwrap();
    for (command_line, expected) in [
        ("volume import new disk.qcow2", "qemu-img convert"),
        ("volume import new absent.raw", "absent.raw"),
        ("volume import new .", "is a directory"),
        ("volume import new disk.raw --size 4K", "less than the image's 8192 bytes"),
        ("volume import work disk.raw", "work"),
        ("volume export work disk.raw", "disk.raw: it exists"),
        ("volume export work@absent output.raw", "absent"),
    ] {
        cluster.run_cli(command_line).await.expect_failure(expected);
    }
    assert_eq!(cluster.create_client().list_volumes().await.unwrap().len(), 1);
    assert_eq!(fs::read(cluster.get_directory().join("disk.raw")).unwrap(), [1; 8192]);
    assert!(!cluster.get_directory().join("output.raw").exists());
}
