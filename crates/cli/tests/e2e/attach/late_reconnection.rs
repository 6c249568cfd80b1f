//! A device whose driver has failed requests must get no new socket.

use super::device::GuestGateway;
use super::device_operations::{CLOSE_DEVICE_SOCKET, start_stalled_reload};
use super::start_cluster;
use crate::harness::{Guest, Process, get_repository};

const READ_DEVICE: &str = "dd if=/dev/nbd0 of=/dev/null bs=4K count=1 iflag=direct";

#[tokio::test]
async fn resume_after_the_stall_timeout_does_not_revive_the_device() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let arguments = "work --device /dev/nbd0 --stall-timeout 10s";
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    guest
        .run_script(
            "sleep 1000 </dev/nbd0 &>/dev/null & echo $! >holder.pid
            head -c 4K /dev/urandom >data; dd if=data of=/dev/nbd0 bs=4K seek=1 oflag=direct
            kill -KILL $(<gateway.pid)",
        )
        .await;
    gateway.wait_for_exit().await;
    assert_ne!(guest.try_run_script(READ_DEVICE).await.exit_code, 0);
    // The driver's timeout is that of the first command.
    let (arguments, address) = ("work --device /dev/nbd0", &cluster.servers[0].nbd_address);
    let script = format!("timeout 40 snapdisk attach {arguments} --server {address}");
    let output = guest.try_run_script(&script).await;
    assert!(
        output.exit_code == 1 && output.text.contains("may have failed requests"),
        "{output:?}"
    );

    guest.run_script("kill $(<holder.pid)").await;
    GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    guest.run_script("dd if=/dev/nbd0 bs=4K skip=1 count=1 iflag=direct | cmp data").await;
}

#[tokio::test]
async fn gateway_that_is_older_than_its_stall_timeout_is_resumed() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let arguments = "work --device /dev/nbd0";
    let first_arguments = format!("{arguments} --stall-timeout 30s");
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, &first_arguments).await;
    gateway.format_and_mount().await;
    guest.run_script("sleep 31; kill -KILL $(<gateway.pid)").await;
    gateway.wait_for_exit().await;
    // The driver now gets the default timeout.
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    guest.run_script("kill -KILL $(<gateway.pid)").await;
    gateway.wait_for_exit().await;
    let read = format!("(set +e; {READ_DEVICE}; echo $? >read.exit) &>/dev/null & sleep 32");
    guest.run_script(&read).await;
    GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    let script = "until [[ -s read.exit ]]; do sleep 0.1; done; cat read.exit";
    assert_eq!(guest.run_script(script).await, "0\n");
}

/// As when a program with a longer default replaces that of an earlier release.
#[tokio::test]
async fn reload_passes_a_longer_stall_timeout_to_the_driver() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let (arguments, address) = ("work --device /dev/nbd0", &cluster.servers[0].nbd_address);
    guest.run_script("cp $(command -v snapdisk) program").await;
    let first_arguments = format!("{arguments} --stall-timeout 10s");
    let gateway = GuestGateway::attach_with_program(
        &guest,
        "./program",
        "gateway",
        address,
        &first_arguments,
    )
    .await;
    guest
        .run_script(
            r#"printf '#!/bin/bash\nexec snapdisk "${@/#10s/1h}"\n' >wrapper
            chmod +x wrapper; mv wrapper program
            snapdisk reload work
            kill -KILL $(<gateway.pid)"#,
        )
        .await;
    gateway.wait_for_exit().await;
    let read = format!("(set +e; {READ_DEVICE}; echo $? >read.exit) &>/dev/null & sleep 12");
    guest.run_script(&read).await;
    GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    let script = "until [[ -s read.exit ]]; do sleep 0.1; done; cat read.exit";
    assert_eq!(guest.run_script(script).await, "0\n");
}

#[tokio::test]
async fn closed_socket_is_not_replaced_after_the_driver_has_failed_a_request() {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(1, "").await;
    let arguments = "work --device /dev/nbd0 --no-resume";
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    cluster.servers[0].process.pause();
    // The unanswered read delays the replacement of the socket.
    guest
        .run_script(&format!(
            "{READ_DEVICE} &>/dev/null &
            until grep -q '[1-9]' /sys/block/nbd0/inflight; do sleep 0.05; done
            {CLOSE_DEVICE_SOCKET}
            until grep -q 'Wrong magic' <(busybox dmesg); do sleep 0.05; done; sleep 1"
        ))
        .await;
    assert_ne!(guest.try_run_script(READ_DEVICE).await.exit_code, 0);
    cluster.servers[0].process.resume();
    let script =
        "until [[ -s gateway.exit ]] || grep 'replacing it' gateway.log; do sleep 0.1; done";
    assert_eq!(guest.run_script(script).await, "", "the failed device got a new socket");
    let (exit_code, log) = gateway.wait_for_exit().await;
    assert!(exit_code == 1 && log.contains("may have failed requests"), "{log}");
}

#[tokio::test]
async fn pending_reload_does_not_revive_a_failed_gateway() {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(1, "").await;
    cluster.run_cli("volume set work --max-bandwidth 1MiB").await.expect_success();
    let arguments = "work --device /dev/nbd0 --stall-timeout 25s";
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    start_stalled_reload(&guest, &mut cluster).await;
    let (exit_code, log) = gateway.wait_for_exit().await;
    assert!(exit_code == 1 && log.contains("the attachment failed"), "{exit_code} {log}");
}

#[tokio::test]
async fn resume_does_not_revive_the_device_that_a_failed_gateway_has_left() {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(1, "").await;
    let arguments = "work --device /dev/nbd0 --stall-timeout 15s";
    let address = cluster.servers[0].nbd_address.clone();
    guest.run_script("cp $(command -v snapdisk) program").await;
    let gateway =
        GuestGateway::attach_with_program(&guest, "./program", "gateway", &address, arguments)
            .await;
    // The gateway then cannot start the process that disconnects the device.
    guest.run_script("chmod -x program; sleep 1000 </dev/nbd0 &>/dev/null &").await;
    cluster.servers[0].process.pause();
    assert_ne!(guest.try_run_script(READ_DEVICE).await.exit_code, 0);
    gateway.wait_for_exit().await;
    cluster.servers[0].process.resume();
    let script = format!("timeout 40 snapdisk attach {arguments} --server {address}");
    let output = guest.try_run_script(&script).await;
    assert!(
        output.exit_code == 1 && output.text.contains("may have failed requests"),
        "{output:?}"
    );
}

/// Kills a gateway whose detach has failed a request, and waits for a server that `inject_fault` stops.
async fn check_resume_after_an_interrupted_detach(guest: Guest, inject_fault: fn(&mut Process)) {
    let mut cluster = start_cluster(1, "").await;
    let arguments = "work --device /dev/nbd0";
    let address = cluster.servers[0].nbd_address.clone();
    guest.run_script("cp $(command -v snapdisk) program").await;
    let gateway =
        GuestGateway::attach_with_program(&guest, "./program", "gateway", &address, arguments)
            .await;
    // The gateway then cannot start the write-back, so the unflushed write stalls the detach itself.
    guest
        .run_script(
            "chmod -x program; sleep 1000 </dev/nbd0 &>/dev/null & echo $! >holder.pid
            head -c 4K /dev/urandom >data; dd if=data of=/dev/nbd0 bs=4K seek=1 oflag=direct",
        )
        .await;
    inject_fault(&mut cluster.servers[0].process);
    // A read that precedes the detach waits instead of failing.
    guest
        .run_script(&format!(
            "kill $(<gateway.pid)
            until [[ -e read.failed ]]; do
                sleep 0.5; ({READ_DEVICE} || touch read.failed) &>/dev/null &
            done
            kill -KILL $(<gateway.pid)"
        ))
        .await;
    gateway.wait_for_exit().await;
    match cluster.servers[0].process.is_running() {
        true => cluster.servers[0].process.resume(),
        false => cluster.servers[0].restart().await,
    }
    let script = format!("timeout 40 snapdisk attach {arguments} --server {address}");
    let output = guest.try_run_script(&script).await;
    assert!(
        output.exit_code == 1 && output.text.contains("may have failed requests"),
        "{output:?}"
    );

    guest.run_script("kill $(<holder.pid)").await;
    GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    guest.run_script("dd if=/dev/nbd0 bs=4K skip=1 count=1 iflag=direct | cmp data").await;
}

#[tokio::test]
async fn resume_does_not_revive_a_device_whose_detach_waited_for_a_paused_owner() {
    check_resume_after_an_interrupted_detach(Guest::boot().await, Process::pause).await;
}

#[tokio::test]
async fn resume_does_not_revive_a_device_whose_detach_waited_for_a_dead_owner_on_linux_6_12() {
    check_resume_after_an_interrupted_detach(Guest::boot_linux_6_12().await, Process::kill).await;
}

#[tokio::test]
async fn resume_deadline_counts_from_the_drivers_close_of_the_socket() {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(1, "").await;
    let arguments = "work --device /dev/nbd0 --stall-timeout 40s";
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    cluster.servers[0].process.pause();
    // The unanswered read delays the replacement of the socket.
    guest
        .run_script(&format!(
            "sleep 1000 </dev/nbd0 &>/dev/null &
            {READ_DEVICE} &>/dev/null &
            until grep -q '[1-9]' /sys/block/nbd0/inflight; do sleep 0.05; done
            {CLOSE_DEVICE_SOCKET}
            until grep -q 'Wrong magic' <(busybox dmesg); do sleep 0.05; done; sleep 1
            ({READ_DEVICE} || touch read.failed) &>/dev/null &
            sleep 15; kill -KILL $(<gateway.pid)"
        ))
        .await;
    gateway.wait_for_exit().await;
    guest.run_script("until [[ -e read.failed ]]; do sleep 0.1; done").await;
    cluster.servers[0].process.resume();
    let address = &cluster.servers[0].nbd_address;
    let script = format!("timeout 40 snapdisk attach {arguments} --server {address}");
    let output = guest.try_run_script(&script).await;
    assert!(
        output.exit_code == 1 && output.text.contains("may have failed requests"),
        "{output:?}"
    );
}

#[tokio::test]
async fn reload_does_not_replace_a_socket_that_has_been_closed_for_the_stall_timeout() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let script = r#"printf '%s\n' '#!/bin/bash' '[[ -z $SNAPDISK_INHERITED_STATE ]] ||
        until [[ -e continue ]]; do touch reloading; sleep 0.1; done
        exec -a ./program snapdisk "$@"' >program; chmod +x program"#;
    guest.run_script(script).await;
    let arguments = "work --device /dev/nbd0 --stall-timeout 10s";
    let address = &cluster.servers[0].nbd_address;
    let gateway =
        GuestGateway::attach_with_program(&guest, "./program", "gateway", address, arguments).await;
    guest
        .run_script(&format!(
            "snapdisk reload work &>/dev/null &
            until [[ -e reloading ]]; do sleep 0.1; done
            {CLOSE_DEVICE_SOCKET}
            until grep -q 'Wrong magic' <(busybox dmesg); do sleep 0.05; done; sleep 1"
        ))
        .await;
    assert_ne!(guest.try_run_script(READ_DEVICE).await.exit_code, 0);
    let script = "touch continue
        until [[ -s gateway.exit ]] || grep 'replacing it' gateway.log; do sleep 0.1; done";
    assert_eq!(guest.run_script(script).await, "", "the failed device got a new socket");
    let (exit_code, log) = gateway.wait_for_exit().await;
    assert!(exit_code == 1 && log.contains("may have failed requests"), "{log}");
}

/// Reports whether the device of the previous release's gateway is resumed after `script` has killed it.
async fn resume_previous_release(script: &str) -> bool {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let program = get_repository().join("target/test-tools/bin/snapdisk-format-3");
    let (program, address) = (program.to_str().unwrap(), &cluster.servers[0].nbd_address);
    let arguments = "work --stall-timeout 20s";
    let gateway =
        GuestGateway::attach_with_program(&guest, program, "gateway", address, arguments).await;
    assert_eq!(gateway.device, "/dev/nbd0");
    guest.run_script(&format!("sleep 1000 </dev/nbd0 &>/dev/null & {script}")).await;
    gateway.wait_for_exit().await;
    GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await.device == gateway.device
}

#[tokio::test]
async fn late_resume_does_not_revive_the_device_of_the_previous_release() {
    let script = format!("kill -KILL $(<gateway.pid); if {READ_DEVICE}; then false; fi");
    assert!(!resume_previous_release(&script).await, "the failed device got a new socket");
}

#[tokio::test]
async fn idle_gateway_of_the_previous_release_is_resumed() {
    let is_resumed = resume_previous_release("sleep 25; kill -KILL $(<gateway.pid)").await;
    assert!(is_resumed, "the resume took another device");
}

/// An open bug: the deadline counts from the gateway's last renewal, and not from its death.
#[tokio::test]
#[should_panic(expected = "the resume took another device")]
async fn gateway_that_is_killed_after_a_long_pause_is_resumed() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let gateway =
        GuestGateway::attach_to_cluster(&guest, &cluster, "work --stall-timeout 10s").await;
    gateway.format_and_mount().await;
    guest
        .run_script("sync; kill -STOP $(<gateway.pid); sleep 11; kill -KILL $(<gateway.pid)")
        .await;
    gateway.wait_for_exit().await;
    let resumed = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
    assert_eq!(resumed.device, gateway.device, "the resume took another device");
}
