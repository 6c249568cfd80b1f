//! A kernel device on a host with several CPUs.

use super::device::GuestGateway;
use super::start_cluster;
use crate::harness::Guest;

#[tokio::test]
async fn requests_of_every_cpu_complete_when_kernel_workers_start_slowly() {
    let guest = Guest::boot_with_cpus(4).await;
    let cluster = start_cluster(1, "").await;
    // kthreadd, which starts worker threads, shares its only CPU with a real-time process.
    guest
        .run_script(
            "taskset --pid --cpu-list 3 2
            taskset --cpu-list 3 chrt --fifo 1 sh -c ': >started; while :; do :; done' &>/dev/null &
            echo $! >load.pid
            until [[ -e started ]]; do sleep 0.1; done",
        )
        .await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
    let device = &gateway.device;
    guest
        .run_script(&format!(
            "kill $(<load.pid)
            for cpu in {{0..3}}; do
                head -c 4K /dev/urandom >data
                taskset --cpu-list $cpu dd if=data of={device} bs=4K oflag=direct conv=fsync
                taskset --cpu-list $cpu dd if={device} bs=4K count=1 iflag=direct | cmp data
            done"
        ))
        .await;
    gateway.terminate().await;
}
