//! `snapdisk volume import` and `snapdisk volume export`.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::{Command, Stdio};

use serde_json::json;

use crate::harness::{Cluster, Process, run_command, run_qemu_io, wait_until};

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
async fn hyphen_names_standard_input_and_output() {
    let cluster = Cluster::start(1).await;
    let mut expected = vec![0; 80 * MIB as usize + 512];
    for (index, byte) in expected.iter_mut().enumerate().step_by(509) {
        if matches!(index as u64 / MIB, 3..9 | 20..75) {
            *byte = (index % 251) as u8;
        }
    }
    let input_path = cluster.get_directory().join("input.raw");
    fs::write(&input_path, &expected).unwrap();
    let run_volume_command = async |verb, input: Stdio| {
        let command = cluster.create_command(&["volume", verb, "base", "-", "--json"]);
        tokio::process::Command::from(command).stdin(input).output().await.unwrap()
    };

    let refusal = run_volume_command("import", Stdio::piped()).await;
    let message = String::from_utf8_lossy(&refusal.stderr);
    assert!(!refusal.status.success() && message.contains("save a stream to a file"), "{message}");
    let import = run_volume_command("import", File::open(input_path).unwrap().into()).await;
    assert!(import.status.success(), "{import:?}");

    let export = run_volume_command("export", Stdio::null()).await;
    assert!(export.status.success(), "{}", String::from_utf8_lossy(&export.stderr));
    assert!(export.stdout == expected, "the output of {} bytes differs", export.stdout.len());
    assert!(!cluster.get_directory().join("-").exists());
    assert_eq!(cluster.run_cli_json("snapshot list base").await, json!([]));
}

#[tokio::test]
async fn export_does_not_use_the_record_of_a_name_without_a_token() {
    let cluster = Cluster::start(1).await;
    cluster.create_volume("work", MIB).await;
    cluster.run_cli("snapshot create work@first").await.expect_success();
    cluster
        .set_store_faults(json!({ "key_substring": "exports/", "error_probability": 1.0 }))
        .await;
    for source in ["work", "work@first"] {
        cluster.run_cli(&format!("volume export {source} {source}.raw")).await.expect_success();
        let output = fs::read(cluster.get_directory().join(format!("{source}.raw"))).unwrap();
        assert!(output == vec![0; MIB as usize], "the image of {source} differs");
    }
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
        ("volume import new /dev/urandom --size 1M", "neither a file nor a block device"),
        ("volume import new /proc/self/cmdline --size 1M", "more than its 0 bytes"),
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

#[tokio::test]
async fn containers_and_compressed_files_are_imported_only_with_raw() {
    let cluster = Cluster::start(1).await;
    let directory = cluster.get_directory();
    fs::write(directory.join("disk.raw"), vec![1; MIB as usize]).unwrap();
    let disk_formats = [
        "qcow",
        "qcow2",
        "qed",
        "vdi",
        "vhdx",
        "parallels",
        "vpc",
        "vpc -o subformat=fixed",
        "vmdk",
        "vmdk -o subformat=streamOptimized",
        "vmdk -o subformat=monolithicFlat",
    ];
    let conversions = disk_formats
        .map(|format| (format!("qemu-img convert -O {format} disk.raw input"), "qemu-img convert"));
    let encodings = ["gzip -c", "tar -cf -", "tar --format=v7 -cf -"]
        .map(|tool| (format!("{tool} disk.raw > input"), "unpack"));
    for (script, expected) in conversions.into_iter().chain(encodings) {
        let mut command = Command::new("sh");
        command.args(["-c", &script]).current_dir(directory);
        run_command(command).await.expect_success();
        cluster.run_cli("volume import new input").await.expect_failure(expected);
    }
    let signatures: [&[u8]; 8] = [
        b"\x6c\0\x10\0\0\xff\xff\xff\xff\xff\xff\xff\xff\0",
        b"\xfd7zXZ\0",
        b"\x28\xb5\x2f\xfd",
        b"BZh9",
        b"\x04\x22\x4d\x18",
        b"\x5d\0\0\0\x04",
        b"7z\xbc\xaf\x27\x1c",
        b"PK\x03\x04",
    ];
    let mut input = [1; 4096];
    for signature in signatures {
        input[..signature.len()].copy_from_slice(signature);
        fs::write(directory.join("input"), input).unwrap();
        cluster.run_cli("volume import new input").await.expect_failure("--raw");
    }
    assert_eq!(cluster.run_cli_json("volume list").await, json!([]));

    cluster.run_cli("volume import new input --raw").await.expect_success();
    cluster.run_cli("volume export new output").await.expect_success();
    assert_eq!(fs::read(directory.join("output")).unwrap(), input);
}

#[tokio::test]
async fn killed_import_leaves_its_name_free_and_can_be_repeated() {
    let cluster = Cluster::start(1).await;
    let api = cluster.create_client();
    let staging_name = snapdisk_api::format_import_name("base");
    fs::write(cluster.get_directory().join("disk.raw"), vec![1; 8 * MIB as usize]).unwrap();
    cluster
        .set_store_faults(json!({ "key_substring": "/segments/", "error_probability": 1.0 }))
        .await;
    let command = cluster.create_command(&["volume", "import", "base", "disk.raw"]);
    let mut import = Process::spawn("import", command);
    wait_until("the import has connected", async || {
        api.list_volumes().await.unwrap().iter().any(|volume| volume.owner.is_some())
    })
    .await;
    import.kill();
    cluster.set_store_faults(json!({ "error_probability": 0.0 })).await;
    let list_names = async || -> Vec<_> {
        api.list_volumes().await.unwrap().into_iter().map(|volume| volume.name).collect()
    };
    assert_eq!(list_names().await, [staging_name]);

    // The server may not have seen the end of the connection yet.
    wait_until("the import is repeated", async || {
        cluster.run_cli("volume import base disk.raw").await;
        api.get_volume("base").await.is_ok()
    })
    .await;
    assert_eq!(list_names().await, ["base"]);
}

#[tokio::test]
async fn import_keeps_a_users_volume_that_has_its_temporary_name() {
    let cluster = Cluster::start(1).await;
    let volume = cluster.create_volume(&snapdisk_api::format_import_name("base"), MIB).await;
    fs::write(cluster.get_directory().join("disk.raw"), [1; 512]).unwrap();
    cluster.run_cli("volume import base disk.raw").await.expect_failure(&volume.name);
    assert_eq!(cluster.create_client().get_volume(&volume.name).await.unwrap().id, volume.id);
}

#[tokio::test]
async fn export_connects_to_the_server_that_named_the_snapshot() {
    let mut cluster = Cluster::start(2).await;
    cluster.create_volume("work", MIB).await;
    cluster.run_cli("snapshot create work@first").await.expect_success();
    let command_line = format!("volume move work --to {}", cluster.servers[1].name);
    cluster.run_cli(&command_line).await.expect_success();
    cluster.servers[1].process.pause();
    cluster.run_cli("volume export work@first output.raw").await.expect_success();
}

#[tokio::test]
async fn import_does_not_hang_on_a_paused_server() {
    let mut cluster = Cluster::start(1).await;
    std::fs::write(cluster.get_directory().join("image.raw"), vec![1; 1 << 20]).unwrap();
    // The import's flush cannot complete.
    let faults = serde_json::json!({ "is_unavailable": true, "key_substring": "/entries/" });
    cluster.set_store_faults(faults).await;
    let arguments = ["volume", "import", "base", "image.raw", "--raw", "--api-timeout", "10s"];
    let mut import = crate::harness::Process::spawn("import", cluster.create_command(&arguments));
    crate::harness::wait_until("the import has connected", async || {
        cluster.run_cli_json("status").await["servers"][0]["connection_count"] == 1
    })
    .await;
    cluster.servers[0].process.pause();
    assert!(!import.wait_for_exit().await.success());
    assert!(import.read_stderr().contains("has not responded"), "{}", import.read_stderr());
}
