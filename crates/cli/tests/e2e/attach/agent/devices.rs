//! An agent with mounted kernel devices.

use crate::attach::resume::{WAIT_FOR_PROGRESS, start_load, stop_and_check_load};
use crate::attach::{Fault, VOLUME_BYTES, inject_fault, start_cluster};
use crate::harness::Guest;
use crate::kernel::EXT4;

/// Defines `call_agent METHOD NAME`.
const CALL_AGENT: &str = "call_agent() {
    curl -sS --fail-with-body --unix-socket /run/api -X $1 http://agent/v1/attachments/$2
}";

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
    let start_agent = format!(
        "snapdisk host serve --listen /run/api --memory-limit 16M --server {},{} &>>agent.log &
        echo $! >agent.pid
        until curl -s --unix-socket /run/api http://agent/healthz; do sleep 0.1; done",
        cluster.servers[0].nbd_address, cluster.servers[1].nbd_address
    );
    guest.run_script(&start_agent).await;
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
        guest.run_script(&start_agent).await;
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
