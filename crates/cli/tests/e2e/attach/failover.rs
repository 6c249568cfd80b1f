//! Mounted filesystems under failovers, moves and outages.

use std::time::Duration;

use serde_json::json;

use super::device::GuestGateway;
use super::proxy::{Proxy, ProxyFault};
use super::{Fault, inject_fault, start_cluster};
use crate::harness::{Cluster, Guest, ScriptOutput};
use crate::kernel::{EXT4, Filesystem, SAVE_FILE, XFS};

/// `write_unflushed PATH` prints the checksum of a new file whose data is acknowledged, but is
/// neither flushed nor in the page cache.
const WRITE_UNFLUSHED: &str = r#"
    write_unflushed() {
        head -c 65536 /dev/urandom >/run/unflushed
        dd if=/run/unflushed of="$1" bs=16K oflag=direct status=none
        echo "$(sha256sum </run/unflushed | cut -d ' ' -f 1)  $1"
    }
"#;

const UNFLUSHED_FILE_BYTES: usize = 65536;
const MAX_LOSS_ATTEMPT_COUNT: usize = 5;

const FAULTS: [Fault; 6] = [
    Fault::Kill,
    Fault::Move,
    Fault::PausePastLease,
    Fault::Kill,
    Fault::Move,
    Fault::PausePastLease,
];

/// With these, ext4 does not flush in the background, so more writes are unflushed at each fault.
const RARE_FLUSH_OPTIONS: &str = "noinit_itable,commit=600";
const FIND_REPLAY: &str = "grep 'replayed_write_count=[1-9]' gateway.log";

/// Returns the outcome of the final check. Everything before it must succeed.
async fn run_failovers(
    filesystem: &Filesystem,
    options: &str,
    is_replay_enabled: bool,
) -> ScriptOutput {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(3, "").await;
    let proxy = match is_replay_enabled {
        true => None,
        false => Some(Proxy::start(&cluster, ProxyFault::DisableReplay).await),
    };
    let address = proxy.as_ref().map_or(&cluster.servers[0].nbd_address, |proxy| &proxy.address);
    let gateway = GuestGateway::attach(&guest, "gateway", address, "work").await;
    let (device, Filesystem { format_command, check_command }) = (&gateway.device, filesystem);
    guest
        .run_script(&format!(
            "{format_command} {device}; mkdir mount; mount -o {options} {device} mount; cd mount
            sqlite3 database 'CREATE TABLE rows (id INTEGER PRIMARY KEY, content BLOB UNIQUE)'
            sync; touch /run/commits"
        ))
        .await;
    // A volume's first background checkpoint comes at a random time, and would save the next
    // writes. A snapshot checkpoints, so the next one is nearly a full interval away.
    cluster.run_cli("snapshot create work@formatted").await.expect_success();
    // The crash loses these writes on the server, unless the filesystem has flushed by itself. The
    // gateway's log, or the proxy, shows which of the two has happened.
    for attempt_number in 1.. {
        guest
            .run_script(&format!("{WRITE_UNFLUSHED} cd mount; write_unflushed idle >/run/sums"))
            .await;
        inject_fault(&mut cluster, Fault::Kill).await;
        // The gateway holds reads until its replay has ended.
        guest.run_script(&format!("dd if={device} of=/dev/null bs=4K count=1 iflag=direct")).await;
        let has_lost_writes = match &proxy {
            Some(proxy) => proxy.take_discarded_bytes() >= UNFLUSHED_FILE_BYTES,
            None => guest.try_run_script(FIND_REPLAY).await.exit_code == 0,
        };
        if has_lost_writes {
            break;
        }
        assert!(attempt_number < MAX_LOSS_ATTEMPT_COUNT, "no crash lost the file `idle`");
    }

    let workload = format!(
        "{SAVE_FILE} {WRITE_UNFLUSHED}
        cd mount
        repeat() {{ for ((index = 0; ; index++)); do $1; [[ ! -e /run/stop ]] || return 0; done; }}
        add_saved_file() {{ save_file saved-$index 30000 >>/run/sums; }}
        add_unflushed_file() {{ write_unflushed unflushed-$index >>/run/sums; }}
        add_row() {{
            sqlite3 database 'INSERT INTO rows (content) VALUES (randomblob(3000))'
            echo >>/run/commits
        }}
        set -E; trap 'touch /run/stop /run/failed' ERR
        for step in add_saved_file add_unflushed_file add_row; do repeat $step & done
        wait"
    );
    let inject_faults = async {
        for fault in FAULTS {
            guest
                .run_script(
                    "target=$(($(wc -l <commits) + 2))
                    until (($(wc -l <commits) >= target)) || [[ -e stop ]]; do sleep 0.1; done",
                )
                .await;
            inject_fault(&mut cluster, fault).await;
        }
        guest.run_script("touch stop").await;
    };
    let workload_output = guest.run_script_during(&workload, inject_faults).await;
    guest.run_script(FIND_REPLAY).await;

    guest
        .try_run_script(&format!(
            "cat <<'END'\n{workload_output}\nEND
            (cd mount; head -n 1 /run/sums | sha256sum --check --strict)
            umount mount; echo 3 >/proc/sys/vm/drop_caches
            {check_command} {device}
            mount {device} mount; cd mount
            sha256sum --check --strict --quiet /run/sums
            [[ $(sqlite3 database 'PRAGMA integrity_check') == ok ]]
            [[ $(sqlite3 database 'SELECT count(*) FROM rows') == $(wc -l </run/commits) ]]
            [[ ! -e /run/failed ]]
            cd ..; umount mount
            if busybox dmesg | grep 'I/O error'; then exit 1; fi"
        ))
        .await
}

#[tokio::test]
async fn ext4_survives_kills_pauses_and_moves() {
    let output = run_failovers(&EXT4, "defaults", true).await;
    assert_eq!(output.exit_code, 0, "{}", output.text);
}

#[tokio::test]
async fn ext4_with_rare_flushes_survives_kills_pauses_and_moves() {
    let output = run_failovers(&EXT4, RARE_FLUSH_OPTIONS, true).await;
    assert_eq!(output.exit_code, 0, "{}", output.text);
}

#[tokio::test]
async fn xfs_survives_kills_pauses_and_moves() {
    let output = run_failovers(&XFS, "defaults", true).await;
    assert_eq!(output.exit_code, 0, "{}", output.text);
}

#[tokio::test]
async fn ext4_is_corrupted_without_replay() {
    let ScriptOutput { exit_code, text } = run_failovers(&EXT4, RARE_FLUSH_OPTIONS, false).await;
    assert_ne!(exit_code, 0, "{text}");
    assert!(text.contains("idle: FAILED"), "{text}");
}

#[derive(Clone, Copy, Debug)]
enum Outage {
    Server,
    Store,
}

async fn run_outage(guest: &Guest, mut cluster: Cluster, outage: Outage, duration_seconds: u64) {
    let name = format!("{outage:?}-{duration_seconds}");
    let gateway = GuestGateway::attach(guest, &name, &cluster.servers[0].nbd_address, "work").await;
    let device = &gateway.device;
    guest
        .run_script(&format!(
            "mkfs.ext4 -q {device}; mkdir {name}; mount {device} {name}
            head -c 2M /dev/urandom >{name}.data
            dd if={name}.data of={name}/before bs=64K oflag=direct status=none"
        ))
        .await;
    match outage {
        Outage::Server => cluster.servers[0].wipe(),
        Outage::Store => cluster.set_store_faults(json!({"is_unavailable": true})).await,
    }
    guest
        .run_script(&format!(
            "(dd if={name}.data of={name}/during conv=fsync; echo $? >{name}.result) &>/dev/null &"
        ))
        .await;
    tokio::time::sleep(Duration::from_secs(duration_seconds)).await;
    guest.run_script(&format!("[[ ! -e {name}.result ]]")).await;
    match outage {
        Outage::Server => cluster.servers[0].restart().await,
        Outage::Store => cluster.set_store_faults(json!({})).await,
    }
    guest
        .run_script(&format!(
            "until [[ -s {name}.result ]]; do sleep 0.1; done; [[ $(<{name}.result) == 0 ]]
            umount {name}; e2fsck -fn {device}; mount {device} {name}
            cmp {name}.data {name}/before; cmp {name}.data {name}/during; umount {name}"
        ))
        .await;
    gateway.terminate().await;
    if let Outage::Store = outage {
        // One reconnection can follow the end of the outage.
        let count =
            guest.run_script(&format!("grep -c 'connected to the server' {name}.log")).await;
        assert!(count.trim().parse::<u32>().unwrap() <= 2, "{name} connected {count} times");
    }
}

/// The outages overlap, each with a cluster and a device of its own.
#[tokio::test]
async fn outages_within_the_stall_timeout_cause_no_error() {
    let guest = Guest::boot().await;
    let mut runs = Vec::new();
    for outage in [Outage::Server, Outage::Store] {
        for duration_seconds in [5, 25, 35, 90] {
            runs.push(run_outage(&guest, start_cluster(1, "").await, outage, duration_seconds));
        }
    }
    futures::future::join_all(runs).await;
    guest.run_script("if busybox dmesg | grep -E 'I/O error|timed out'; then exit 1; fi").await;
}

#[tokio::test]
async fn idle_mount_follows_its_volume() {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(2, "").await;
    // I/O that took longer than this would fail.
    let arguments = "work --stall-timeout 15s";
    let gateway =
        GuestGateway::attach(&guest, "gateway", &cluster.servers[0].nbd_address, arguments).await;
    gateway.format_and_mount().await;
    let append_line = "echo line >>mount/file; sync mount/file";
    inject_fault(&mut cluster, Fault::Move).await;
    guest.run_script(append_line).await;
    let owner = super::find_owner(&cluster).await;
    cluster.servers[owner].process.pause();
    super::wait_for_new_owner(&cluster, owner).await;
    guest.run_script(append_line).await;
    gateway.check_and_remount().await;
    assert_eq!(guest.run_script("cat mount/file").await, "line\nline\n");
}
