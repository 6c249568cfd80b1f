//! Third-party exercisers on a kernel device, with failovers underneath.

use super::device::GuestGateway;
use super::{Fault, inject_fault, start_cluster};
use crate::harness::Guest;
use crate::kernel::{EXT4, Filesystem, XFS};

const FAULTS: [Fault; 7] = [
    Fault::Kill,
    Fault::PausePastLease,
    Fault::Move,
    Fault::Kill,
    Fault::Terminate,
    Fault::PausePastLease,
    Fault::KillBeforeCommit,
];

/// The last fault causes a replay unless a checkpoint saves the writes first, so it is repeated
/// until there has been one.
const MAX_EXTRA_KILL_COUNT: usize = 12;
const FIND_REPLAY: &str = "grep 'replayed_write_count=[1-9]' gateway.log";

const BTRFS: Filesystem = Filesystem {
    format_command: "mkfs.btrfs -q",
    check_command: "btrfs check --readonly --check-data-csum",
};

const FSX: &str = r#"
    cat >/run/fsx.toml <<END
flen = 8388608
[weights]
close_open = 1
fsync = 1
invalidate = 1
posix_fadvise = 1
punch_hole = 1
END
    fsx -f /run/fsx.toml -P /run -S "$round" -N 300 fsx-$((round % 4))"#;

/// Direct and unflushed, so only the gateway's replay keeps the data across a crash.
const FIO: &str = r#"
    fio --name=verify --filename="$target" --size=16M --direct=1 --ioengine=libaio --iodepth=16 \
        --rw=randwrite --bsrange=4K-256K --randseed="$round" --verify=crc32c --verify_fatal=1 \
        --verify_state_save=0 --output=/run/fio.log || { cat /run/fio.log; false; }"#;

/// Repeats `workload` throughout the faults, and then runs `verification`. Both see `$device`.
async fn run_under_failovers(preparation: &str, workload: &str, verification: &str) {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(3, "").await;
    let address = cluster.servers[0].nbd_address.clone();
    let gateway = GuestGateway::attach(&guest, "gateway", &address, "work").await;
    let run_script = async |script: &str| {
        guest.run_script(&format!("device={}\n{script}", gateway.device)).await
    };
    run_script(preparation).await;
    // Without the page cache, the exerciser's reads reach the device.
    let repetition = format!(
        "device={}
        until [[ -e /run/stop ]]; do echo 1 >/proc/sys/vm/drop_caches; sleep 0.2; done &
        for ((round = 1; ; round++)); do ({workload}); [[ ! -e /run/stop ]] || break; done",
        gateway.device
    );
    let inject_faults = async {
        let faults = FAULTS.into_iter().chain([Fault::KillBeforeCommit; MAX_EXTRA_KILL_COUNT]);
        for (index, fault) in faults.enumerate() {
            run_script(
                r#"count_writes() { awk '{ print $5 }' "/sys/block/${device#/dev/}/stat"; }
                expected=$(($(count_writes) + 100))
                until (($(count_writes) >= expected)); do sleep 0.05; done"#,
            )
            .await;
            if index >= FAULTS.len()
                && !run_script(&format!("{FIND_REPLAY} || true")).await.is_empty()
            {
                break;
            }
            inject_fault(&mut cluster, fault).await;
        }
        run_script("touch stop").await;
    };
    guest.run_script_during(&repetition, inject_faults).await;
    run_script(FIND_REPLAY).await;
    run_script(verification).await;
    run_script("if busybox dmesg | grep -E 'I/O error|csum failed'; then exit 1; fi").await;
    gateway.terminate().await;
    cluster.run_cli("check").await.expect_success();
}

async fn run_on_filesystem(filesystem: &Filesystem, workload: &str, verification: &str) {
    let Filesystem { format_command, check_command } = filesystem;
    run_under_failovers(
        &format!("{format_command} $device; mkdir mount; mount $device mount"),
        &format!("cd mount; {workload}"),
        &format!("{verification}\numount mount; {check_command} $device"),
    )
    .await;
}

#[tokio::test]
async fn fsx_passes_on_ext4() {
    run_on_filesystem(&EXT4, FSX, "").await;
}

#[tokio::test]
async fn fsx_passes_on_xfs() {
    run_on_filesystem(&XFS, FSX, "").await;
}

#[tokio::test]
async fn fio_verifies_the_device() {
    run_under_failovers("", &format!("target=$device; {FIO}"), "").await;
}

#[tokio::test]
async fn btrfs_scrub_finds_no_error() {
    let workload = format!("{FSX}\ntarget=fio-$((round % 8)); {FIO}");
    let scrub = "sync; btrfs scrub start -B -r mount | tee scrub.log
        grep -q 'no errors found' scrub.log; btrfs device stats --check mount";
    run_on_filesystem(&BTRFS, &workload, scrub).await;
}
