//! Independent NBD clients: libnbd's tools, QEMU and fio.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;

use serde_json::{Value, json};

use crate::harness::{Cluster, CommandOutput, connect_nbd, run_command};

const MIB: u64 = 1 << 20;
const IMAGE_BYTES: u64 = 48 * MIB;

/// Runs the words of `command_line` in the cluster's directory.
async fn run_tool(cluster: &Cluster, command_line: &str) -> CommandOutput {
    let mut words = command_line.split_whitespace();
    let mut command = Command::new(words.next().unwrap());
    command.args(words).current_dir(cluster.get_directory());
    run_command(command).await
}

async fn run_json_tool(cluster: &Cluster, command_line: &str) -> Value {
    serde_json::from_str(&run_tool(cluster, command_line).await.expect_success()).unwrap()
}

/// Creates the sparse file `image`, with unaligned runs of the `snapdisk` binary as its data.
fn create_image(cluster: &Cluster) {
    let source = fs::read(env!("CARGO_BIN_EXE_snapdisk")).unwrap();
    let image = File::create(cluster.get_directory().join("image")).unwrap();
    image.set_len(IMAGE_BYTES).unwrap();
    for (offset, length) in [(0, 5 * MIB + 1), (17 * MIB + 513, 3 * MIB), (IMAGE_BYTES - 100, 100)]
    {
        image.write_all_at(&source[..length as usize], offset).unwrap();
    }
}

#[tokio::test]
async fn nbdinfo_shows_features_exports_and_holes() {
    let cluster = Cluster::start(1).await;
    let uri = cluster.create_volume("work", 16 << 40).await.uri;
    let info = run_json_tool(&cluster, &format!("nbdinfo --json {uri}")).await;
    let export = &info["exports"][0];
    assert_eq!(export["export-size"], 16u64 << 40);
    assert_eq!(export["contexts"], json!(["base:allocation"]));
    assert_eq!(export["is_read_only"], false);
    for feature in ["cache", "df", "fast_zero", "flush", "fua", "multi_conn", "trim", "zero"] {
        assert_eq!(export[format!("can_{feature}")], true, "{feature}");
    }
    let sizes =
        ["minimum", "preferred", "maximum"].map(|name| &export[format!("block_size_{name}")]);
    assert_eq!(sizes, [1, 4096, 32 * MIB]);

    cluster.run_cli("snapshot create work@first").await.expect_success();
    let server = &cluster.servers[0];
    let command_line = format!("nbdinfo --json {}", server.get_uri("work@first"));
    assert_eq!(run_json_tool(&cluster, &command_line).await["exports"][0]["is_read_only"], true);
    let command_line = format!("nbdinfo --json --list {}", server.get_uri(""));
    assert_eq!(run_json_tool(&cluster, &command_line).await["exports"][0]["export-name"], "work");
    let command_line = format!("qemu-img info {}", server.get_uri("missing"));
    run_tool(&cluster, &command_line).await.expect_failure("missing");
}

#[tokio::test]
async fn nbdcopy_round_trips_a_sparse_image_through_a_forwarder_and_a_crash() {
    let mut cluster = Cluster::start(2).await;
    create_image(&cluster);
    let export_name = cluster.create_volume("work", IMAGE_BYTES).await.export_name;
    let uris: Vec<_> = cluster.servers.iter().map(|server| server.get_uri(&export_name)).collect();
    run_tool(&cluster, &format!("nbdcopy --flush image {}", uris[0])).await.expect_success();
    // The first server owns the volume now, so the second one forwards.
    run_tool(&cluster, &format!("nbdcopy {} forwarded", uris[1])).await.expect_success();
    run_tool(&cluster, "cmp image forwarded").await.expect_success();
    for uri in &uris {
        let extents = run_json_tool(&cluster, &format!("nbdinfo --json --map {uri}")).await;
        let data_extents = extents.as_array().unwrap().iter().filter(|extent| extent["type"] == 0);
        let data_bytes: u64 = data_extents.map(|extent| extent["length"].as_u64().unwrap()).sum();
        assert!((4 * MIB..9 * MIB).contains(&data_bytes), "{extents}");
    }

    cluster.servers[0].wipe();
    let uri = cluster.servers[1].get_uri("work");
    run_tool(&cluster, &format!("nbdcopy {uri} recovered")).await.expect_success();
    run_tool(&cluster, "cmp image recovered").await.expect_success();
}

#[tokio::test]
async fn qemu_img_converts_to_and_from_each_kind_of_export() {
    let cluster = Cluster::start(1).await;
    create_image(&cluster);
    let run_qemu_img =
        async |arguments: String| run_tool(&cluster, &format!("qemu-img {arguments}")).await;
    let write_back_uri = cluster.create_volume("work", IMAGE_BYTES).await.uri;
    let [write_through_uri, snapshot_uri] =
        ["work", "work@copy"].map(|name| cluster.servers[0].get_uri(name));
    run_qemu_img(format!("convert -n -W -f raw -O raw image {write_back_uri}"))
        .await
        .expect_success();
    run_qemu_img(format!("compare -f raw -F raw image {write_through_uri}")).await.expect_success();
    cluster.run_cli("snapshot create work@copy").await.expect_success();

    run_qemu_img(format!("create -f raw zeros {IMAGE_BYTES}")).await.expect_success();
    run_qemu_img(format!("convert -n -f raw -O raw zeros {write_through_uri}"))
        .await
        .expect_success();
    run_qemu_img(format!("compare -f raw -F raw zeros {write_back_uri}")).await.expect_success();

    run_qemu_img(format!("convert -f raw -O qcow2 {snapshot_uri} copy.qcow2"))
        .await
        .expect_success();
    run_qemu_img("compare -f raw -F qcow2 image copy.qcow2".to_owned()).await.expect_success();
    let overwrite = run_qemu_img(format!("convert -n -f raw -O raw zeros {snapshot_uri}")).await;
    overwrite.expect_failure("Could not open");
}

#[tokio::test]
async fn fio_verifies_mixed_sizes_before_and_after_a_crash() {
    let mut cluster = Cluster::start(1).await;
    let write_back_uri = cluster.create_volume("work", 64 * MIB).await.uri;
    let job = "fio --name=verify --ioengine=nbd --rw=randwrite --bsrange=512-64k --iodepth=32 \
        --numjobs=4 --size=16m --offset_increment=16m --randseed=1 --verify=crc32c --verify_fatal=1";
    let command_line = format!("{job} --fsync=100 --end_fsync=1 --uri={write_back_uri}");
    run_tool(&cluster, &command_line).await.expect_success();
    // Depending on the order of its last replies, fio sends no flush after its last writes.
    connect_nbd(&cluster.servers[0], "work").await.unwrap().flush().await.unwrap();

    cluster.servers[0].wipe();
    cluster.servers[0].restart().await;
    let command_line = format!("{job} --verify_only --uri={}", cluster.servers[0].get_uri("work"));
    run_tool(&cluster, &command_line).await.expect_success();

    // The verification is able to fail.
    let command_line =
        format!("{job} --verify_only --uri={}", cluster.create_volume("empty", 64 * MIB).await.uri);
    run_tool(&cluster, &command_line).await.expect_failure("verify");
}
