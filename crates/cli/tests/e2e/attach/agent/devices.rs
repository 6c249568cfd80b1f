//! An agent with mounted kernel devices.

use serde_json::json;

use crate::attach::device::GuestGateway;
use crate::attach::resume::{WAIT_FOR_PROGRESS, start_load, stop_and_check_load};
use crate::attach::socket::{create_uncached_snapshot, stall_uncached_reads};
use crate::attach::{Fault, VOLUME_BYTES, inject_fault, start_cluster};
use crate::harness::{Cluster, Guest, connect_nbd};
use crate::kernel::EXT4;

/// Defines `call_agent METHOD NAME [CURL_OPTION]...`.
const CALL_AGENT: &str = "call_agent() {
    curl -sS --fail-with-body --unix-socket /run/api -X $1 http://agent/v1/attachments/$2 ${@:3}
}";

async fn start_agent(guest: &Guest, cluster: &Cluster, arguments: &str) {
    let addresses: Vec<_> = cluster.servers.iter().map(|it| it.nbd_address.as_str()).collect();
    let script = format!(
        "snapdisk host serve --listen /run/api {arguments} --server {} &>>agent.log &
        echo $! >agent.pid
        until curl -s --unix-socket /run/api http://agent/healthz; do sleep 0.1; done",
        addresses.join(",")
    );
    guest.run_script(&script).await;
}

async fn attach_device(guest: &Guest, name: &str) -> String {
    let text = guest.run_script(&format!("{CALL_AGENT}; call_agent PUT {name}")).await;
    let report: serde_json::Value = serde_json::from_str(&text).unwrap();
    report["device"].as_str().unwrap().to_owned()
}

#[tokio::test]
async fn ext4_survives_kills_restarts_and_reloads_of_the_agent() {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(2, "").await;
    cluster.create_volume("second", VOLUME_BYTES).await;
    start_agent(&guest, &cluster, "--memory-limit 16M").await;
    let (device, second_device) =
        tokio::join!(attach_device(&guest, "work"), attach_device(&guest, "second"));
    start_load(&guest, &device, &EXT4).await;
    guest
        .run_script(&format!(
            "mkfs.ext4 -q {second_device}; mkdir second; mount {second_device} second"
        ))
        .await;
    for (round, signal) in ["KILL", "TERM", "KILL", "KILL"].into_iter().enumerate() {
        guest
            .run_script(&format!(
                "{WAIT_FOR_PROGRESS}; snapdisk reload
                head -c 300K /dev/urandom >data-{round}
                dd if=data-{round} of=second/data-{round} bs=300K oflag=direct status=none
                {WAIT_FOR_PROGRESS}; kill -{signal} $(<agent.pid)
                while [[ -e /proc/$(<agent.pid)/exe ]]; do sleep 0.05; done"
            ))
            .await;
        if round == 2 {
            inject_fault(&mut cluster, Fault::Kill).await;
        }
        start_agent(&guest, &cluster, "--memory-limit 16M").await;
    }
    assert_eq!(attach_device(&guest, "work").await, device);
    stop_and_check_load(&guest, &device, &EXT4).await;
    guest
        .run_script(&format!(
            "{CALL_AGENT}; umount second; call_agent DELETE work; call_agent DELETE second"
        ))
        .await;
    let device = attach_device(&guest, "second").await;
    guest
        .run_script(&format!(
            "e2fsck -fn {device}; mount {device} second
            for name in data-?; do cmp $name second/$name; done"
        ))
        .await;
}

/// Leaves `/dev/nbd0` with a detach that no stop request has started, and that waits for the store.
async fn disconnect_device_during_outage(guest: &Guest, cluster: &Cluster) {
    write_before_outage(guest, cluster).await;
    guest.run_script("nbd-client -d /dev/nbd0; sleep 1").await;
}

async fn write_before_outage(guest: &Guest, cluster: &Cluster) {
    guest.run_script("echo saved | dd of=/dev/nbd0 bs=4K conv=sync oflag=direct status=none").await;
    cluster.set_store_faults(json!({ "is_unavailable": true })).await;
}

async fn expect_saved_write(cluster: &Cluster) {
    let client = connect_nbd(&cluster.servers[0], "work").await.unwrap();
    assert_eq!(client.read(0, 5).await.unwrap(), "saved");
}

#[tokio::test]
async fn first_delete_awaits_a_detach_that_a_disconnect_has_started() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    start_agent(&guest, &cluster, "--api-timeout 10s").await;
    assert_eq!(attach_device(&guest, "work").await, "/dev/nbd0");
    disconnect_device_during_outage(&guest, &cluster).await;
    let output = guest.try_run_script(&format!("{CALL_AGENT}; call_agent DELETE work")).await;
    assert!(output.text.contains("and continues"), "{output:?}");
    cluster.set_store_faults(json!({})).await;
    guest
        .run_script(&format!("{CALL_AGENT}; until call_agent DELETE work; do sleep 1; done"))
        .await;
    expect_saved_write(&cluster).await;
}

#[tokio::test]
async fn first_signal_awaits_a_detach_that_a_disconnect_has_started() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let gateway =
        GuestGateway::attach_to_cluster(&guest, &cluster, "work --device /dev/nbd0").await;
    disconnect_device_during_outage(&guest, &cluster).await;
    guest.run_script("kill $(<gateway.pid); sleep 1").await;
    cluster.set_store_faults(json!({})).await;
    gateway.wait_for_exit().await;
    assert_eq!(guest.run_script("cat gateway.exit").await, "0\n");
    expect_saved_write(&cluster).await;
}

#[tokio::test]
async fn full_state_directory_does_not_prevent_a_detach_after_a_restart() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    guest.run_script("mkdir state; mount -t tmpfs -o size=8M,mode=700 tmpfs state").await;
    start_agent(&guest, &cluster, "--state-dir state --api-timeout 10s").await;
    attach_device(&guest, "work").await;
    write_before_outage(&guest, &cluster).await;
    guest
        .run_script(&format!(
            "{CALL_AGENT}; cat /dev/zero >state/filler || true
            call_agent DELETE work || kill -KILL $(<agent.pid)"
        ))
        .await;
    cluster.set_store_faults(json!({})).await;
    start_agent(&guest, &cluster, "--state-dir state").await;
    let script = format!(
        "{CALL_AGENT}; while call_agent GET work >info; do ! grep -E 'running|failed' info || exit 1; done"
    );
    guest.run_script(&script).await;
    expect_saved_write(&cluster).await;
}

#[tokio::test]
async fn host_free_spares_the_device_of_an_agent_with_other_directories() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    start_agent(&guest, &cluster, "--state-dir other-state --record-dir other-records").await;
    attach_device(&guest, "work").await;
    guest
        .run_script(
            "snapdisk host list | grep 'work .*running'; snapdisk host free --all
            dd if=/dev/zero of=/dev/nbd0 bs=4K count=1 oflag=direct conv=fsync status=none
            kill -KILL $(<agent.pid); while [[ -e /proc/$(<agent.pid)/exe ]]; do sleep 0.05; done",
        )
        .await;
    // An agent with the default directories has no device that they do not name.
    start_agent(&guest, &cluster, "").await;
    guest.run_script("snapdisk host list | grep 'work .*dead'; snapdisk host free work").await;
}

#[tokio::test]
async fn incoming_gateway_does_not_resume_the_device_of_a_stopped_agent() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    start_agent(&guest, &cluster, "").await;
    let device = attach_device(&guest, "work").await;
    guest
        .run_script(
            "kill $(<agent.pid); while [[ -e /proc/$(<agent.pid)/exe ]]; do sleep 0.05; done",
        )
        .await;
    let incoming = GuestGateway::attach_to_cluster(&guest, &cluster, "work --incoming").await;
    assert_ne!(incoming.device, device);
    start_agent(&guest, &cluster, "").await;
    assert_eq!(attach_device(&guest, "work").await, device);
}

#[tokio::test]
async fn retained_writes_leave_free_space_in_the_state_directory() {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(1, "").await;
    guest.run_script("mkdir state; mount -t tmpfs -o size=64M,mode=700 tmpfs state").await;
    start_agent(&guest, &cluster, "--state-dir state").await;
    attach_device(&guest, "work").await;
    cluster.servers[0].process.pause();
    guest
        .run_script(
            "echo 8192 >/sys/block/nbd0/queue/max_sectors_kb
            for index in {0..9}; do
                (dd if=/dev/zero of=/dev/nbd0 bs=8M seek=$index count=1 oflag=direct && touch done-$index) &>/dev/null &
            done
            until grep -q 'is full' agent.log || (($(stat -f -c '%a * %S' state) < 16 << 20)); do sleep 0.1; done
            (($(stat -f -c '%a * %S' state) >= 16 << 20))",
        )
        .await;
    cluster.servers[0].process.resume();
    guest
        .run_script("for index in {0..9}; do until [[ -e done-$index ]]; do sleep 0.1; done; done")
        .await;
}

#[tokio::test]
async fn reload_is_refused_for_the_stalled_device_of_a_deleted_snapshot() {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(1, "").await;
    create_uncached_snapshot(&mut cluster).await;
    start_agent(&guest, &cluster, "").await;
    attach_device(&guest, "work@one").await;
    cluster.run_cli("snapshot delete work@one").await.expect_success();
    stall_uncached_reads(&cluster).await;
    let script = format!(
        r#"{CALL_AGENT}
        (dd if=/dev/nbd0 of=/dev/null bs=1M skip=516 count=1 iflag=direct; echo $? >status) &>/dev/null &
        until call_agent GET work@one | grep '"current_stall_duration":{{"secs":[1-9]'; do sleep 0.2; done >/dev/null
        snapdisk reload"#
    );
    let output = guest.try_run_script(&script).await;
    assert!(output.text.contains("cannot resume work@one"), "{output:?}");
    cluster.set_store_faults(json!({})).await;
    let script = "until [[ -s status ]]; do sleep 0.1; done; cat status";
    assert_eq!(guest.run_script(script).await, "0\n");
}

#[tokio::test]
async fn host_free_spares_a_resuming_device_whose_state_it_does_not_see() {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(1, "").await;
    start_agent(&guest, &cluster, "--state-dir other-state").await;
    attach_device(&guest, "work").await;
    cluster.servers[0].process.pause();
    guest
        .run_script(
            "kill -KILL $(<agent.pid); while [[ -e /proc/$(<agent.pid)/exe ]]; do sleep 0.05; done",
        )
        .await;
    start_agent(&guest, &cluster, "--state-dir other-state").await;
    guest.run_script("snapdisk host list | grep 'work .*running'; snapdisk host free --all").await;
    cluster.servers[0].process.resume();
    guest.run_script("dd if=/dev/nbd0 of=/dev/null bs=4K count=1 iflag=direct status=none").await;
}

#[tokio::test]
async fn reload_fails_if_an_attachment_cannot_disable_its_scheduler() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    start_agent(&guest, &cluster, "").await;
    let device = attach_device(&guest, "work").await;
    let script = format!(
        "echo mq-deadline >/sys/block/$(basename {device})/queue/scheduler
        mount -o remount,bind,ro /sys; snapdisk reload"
    );
    let output = guest.try_run_script(&script).await;
    assert!(output.exit_code == 1 && output.text.contains("queue/scheduler"), "{output:?}");
}

async fn kill_agent(guest: &Guest) {
    let script =
        "kill -KILL $(<agent.pid); while [[ -e /proc/$(<agent.pid)/exe ]]; do sleep 0.05; done";
    guest.run_script(script).await;
}

async fn kill_gateway(guest: &Guest, gateway: &GuestGateway<'_>) {
    guest.run_script("kill -KILL $(<gateway.pid)").await;
    gateway.wait_for_exit().await;
}

async fn start_source<'a>(guest: &'a Guest, cluster: &Cluster) -> GuestGateway<'a> {
    GuestGateway::attach_to_cluster(guest, cluster, "work --device /dev/nbd5").await
}

/// Leaves what `source` would leave at its stall timeout: a state without a device. The file `failed-record`
/// has the path of its record. An outage would also affect the other gateways.
async fn fail_source(guest: &Guest, source: &GuestGateway<'_>) {
    kill_gateway(guest, source).await;
    let script = r#"nbd-client -d /dev/nbd5
        grep -l /dev/nbd5 $SNAPDISK_RECORD_DIR/status/*/status.json | xargs dirname | xargs rm -r
        grep -l '"index":5' /run/snapdisk/attachment-*/record.json >failed-record
        sed -i 's/"device":.*,"pending_device"/"device":null,"pending_device"/' "$(<failed-record)""#;
    guest.run_script(script).await;
}

/// Returns the attachment `work` once it is no longer `resuming`, or the error of its `GET`.
async fn restart_agent(guest: &Guest, cluster: &Cluster) -> serde_json::Value {
    kill_agent(guest).await;
    start_agent(guest, cluster, "").await;
    let script = format!(
        "{CALL_AGENT}
        while call_agent GET work >info 2>/dev/null && grep -q resuming info; do sleep 0.1; done; cat info"
    );
    serde_json::from_str(&guest.run_script(&script).await).unwrap()
}

#[tokio::test]
async fn restart_does_not_resume_the_state_of_a_failed_source() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    fail_source(&guest, &start_source(&guest, &cluster).await).await;
    start_agent(&guest, &cluster, "").await;
    let body = r#"'{"incoming":true}'"#;
    guest
        .run_script(&format!("{CALL_AGENT}; call_agent PUT work -d {body} | grep /dev/nbd0"))
        .await;
    // The first write follows the first restart, and starts the handover.
    for text in ["first", "second"] {
        let info = restart_agent(&guest, &cluster).await;
        assert_eq!([&info["state"], &info["device"]], ["running", "/dev/nbd0"], "{info}");
        let script = format!("echo {text} | dd of=/dev/nbd0 bs=4K conv=sync,fsync oflag=direct");
        guest.run_script(&script).await;
    }
    guest.run_script(&format!("{CALL_AGENT}; call_agent DELETE work")).await;
    let client = connect_nbd(&cluster.servers[0], "work").await.unwrap();
    assert_eq!(client.read(0, 6).await.unwrap(), "second");
}

#[tokio::test]
async fn ended_attachment_neither_resumes_nor_frees_the_state_of_its_failed_successor() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    start_agent(&guest, &cluster, "").await;
    attach_device(&guest, "work").await;
    guest.run_script("kill -STOP $(<agent.pid)").await;
    cluster.run_cli("detach work --force").await.expect_success();
    fail_source(&guest, &start_source(&guest, &cluster).await).await;
    let info = restart_agent(&guest, &cluster).await;
    assert_eq!(info["state"], "failed", "{info}");
    let script =
        format!(r#"{CALL_AGENT}; call_agent DELETE work?force=true; ls "$(<failed-record)""#);
    guest.run_script(&script).await;
}

#[tokio::test]
async fn incoming_gateway_resumes_its_device_beside_a_failed_source() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let source = start_source(&guest, &cluster).await;
    let (address, arguments) =
        (&cluster.servers[0].nbd_address, "work --incoming --device /dev/nbd1");
    let incoming = GuestGateway::attach(&guest, "incoming", address, arguments).await;
    fail_source(&guest, &source).await;
    guest.run_script("kill -KILL $(<incoming.pid)").await;
    incoming.wait_for_exit().await;
    GuestGateway::attach(&guest, "incoming", address, arguments).await;
    guest.run_script("dd if=/dev/zero of=/dev/nbd1 bs=4K count=1 conv=fsync oflag=direct").await;
}

#[tokio::test]
#[should_panic(expected = "the incoming gateway has resumed the source's device")]
async fn incoming_gateway_does_not_resume_the_device_of_a_dead_source() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let source = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
    kill_gateway(&guest, &source).await;
    let incoming = GuestGateway::attach_to_cluster(&guest, &cluster, "work --incoming").await;
    assert_ne!(
        incoming.device, source.device,
        "the incoming gateway has resumed the source's device"
    );
}

#[tokio::test]
#[should_panic(expected = "the detach has discarded the kernel's cache")]
async fn detach_waits_for_the_write_back_if_its_child_process_fails() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let (program, address) =
        ("env LD_LIBRARY_PATH=$PWD/libraries snapdisk", &cluster.servers[0].nbd_address);
    let arguments = "work --device /dev/nbd0";
    let gateway =
        GuestGateway::attach_with_program(&guest, program, "gateway", address, arguments).await;
    // Only the detach writes the file back. The empty library fails each child process.
    guest
        .run_script(
            "echo 0 >/proc/sys/vm/dirty_writeback_centisecs
            mkfs.ext4 -q /dev/nbd0 8M; mkdir mount; mount -o commit=600 /dev/nbd0 mount; sync
            echo cached-content >mount/file
            mkdir libraries; touch libraries/libc.so.6; kill $(<gateway.pid)
            until [[ -e gateway.exit ]] || grep -q libc.so.6 gateway.log; do sleep 0.1; done
            rm -r libraries; until [[ -e gateway.exit ]]; do sleep 0.1; done",
        )
        .await;
    let (_, log) = gateway.wait_for_exit().await;
    assert!(log.contains("libc.so.6"), "no child process has failed: {log}");
    let client = connect_nbd(&cluster.servers[0], "work").await.unwrap();
    let content = client.read(0, 8 << 20).await.unwrap();
    let is_saved = String::from_utf8_lossy(&content).contains("cached-content");
    assert!(is_saved, "the detach has discarded the kernel's cache: {log}");
}
