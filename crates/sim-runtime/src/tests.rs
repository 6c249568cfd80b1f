use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use snapdisk_runtime::{Connection, Disk};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{DiskFaults, NetworkConfig, Process, SimulatedDisk, SimulatedNetwork, Simulation};

const SECOND: Duration = Duration::from_secs(1);
const BUFFER_BYTES: usize = 1000;

fn get_task_order(seed: u64) -> Vec<u32> {
    Simulation::run(seed, async |simulation| {
        let runtime = simulation.get_runtime();
        let order = Arc::new(Mutex::new(Vec::new()));
        for index in 0..3 {
            let order = order.clone();
            runtime.spawn_detached(async move { order.lock().push(index) });
        }
        runtime.sleep(SECOND).await;
        order.lock().clone()
    })
}

#[test]
fn seed_determines_order_of_ready_tasks() {
    assert_eq!(get_task_order(7), get_task_order(7));
    assert_eq!((0..100).map(get_task_order).collect::<BTreeSet<_>>().len(), 6);
}

#[test]
#[should_panic(expected = "deadlock")]
fn deadlock_panics() {
    Simulation::run(0, |_| std::future::pending::<()>());
}

fn start_counting_seconds(process: &Process) -> Arc<AtomicU64> {
    let (runtime, count) = (process.get_runtime(), Arc::new(AtomicU64::new(0)));
    let task_count = count.clone();
    process.get_runtime().spawn_detached(async move {
        loop {
            runtime.sleep(SECOND).await;
            task_count.fetch_add(1, Ordering::Relaxed);
        }
    });
    count
}

#[test]
fn pause_stops_tasks_but_not_clock() {
    Simulation::run(0, async |simulation| {
        let process = simulation.start_process("server", 20_000);
        let start = process.get_runtime().now();
        let count = start_counting_seconds(&process);
        process.pause_after_polls(3);
        simulation.get_runtime().sleep(100 * SECOND).await;
        assert_eq!(count.load(Ordering::Relaxed), 2);
        assert_eq!((process.get_runtime().now() - start).as_secs_f64().round(), 102.0);
        process.resume();
        simulation.get_runtime().sleep(SECOND / 2).await;
        assert_eq!(count.load(Ordering::Relaxed), 3);
    });
}

#[test]
fn stopped_clock_omits_the_pause_and_delays_timers() {
    Simulation::run(0, async |simulation| {
        let (runtime, process) = (simulation.get_runtime(), simulation.start_process("server", 0));
        let start = process.get_runtime().now();
        let count = start_counting_seconds(&process);
        runtime.sleep(SECOND * 5 / 2).await;
        process.pause_and_stop_clock();
        runtime.sleep(100 * SECOND).await;
        process.resume();
        assert_eq!(process.get_runtime().now() - start, SECOND * 5 / 2);
        runtime.sleep(SECOND / 4).await;
        assert_eq!(count.load(Ordering::Relaxed), 2);
        runtime.sleep(SECOND / 2).await;
        assert_eq!(count.load(Ordering::Relaxed), 3);
    });
}

#[test]
fn crash_drops_tasks() {
    Simulation::run(0, async |simulation| {
        let process = simulation.start_process("server", 0);
        let count = start_counting_seconds(&process);
        let call = process.run_task(process.get_runtime().sleep(10 * SECOND));
        simulation.get_runtime().sleep(SECOND).await;
        process.crash();
        assert_eq!(call.await, None);
        assert_eq!(Arc::strong_count(&count), 1);
    });
}

async fn connect_hosts(simulation: &Simulation) -> (SimulatedNetwork, Connection, Connection) {
    let config = NetworkConfig { socket_buffer_bytes: BUFFER_BYTES, ..NetworkConfig::default() };
    let network = SimulatedNetwork::new(simulation, config);
    let listener = network.listen("server", "server:1");
    let client = network.get_host_network("client").connect("server:1").await.unwrap();
    (network, client, listener.accept().await.unwrap())
}

#[test]
fn full_buffers_block_writer_and_hide_close() {
    Simulation::run(0, async |simulation| {
        let (_, mut client, mut server) = connect_hosts(&simulation).await;
        let runtime = simulation.get_runtime();
        assert!(runtime.timeout(SECOND, client.writer.write_all(&[1; 5000])).await.is_err());
        drop(client);
        runtime.sleep(SECOND).await;
        assert!(!(server.is_peer_closed)());
        assert_eq!(server.reader.read_to_end(&mut Vec::new()).await.unwrap(), 2 * BUFFER_BYTES);
        assert!((server.is_peer_closed)());
    });
}

#[test]
fn partition_is_one_way_and_delivers_after_close() {
    Simulation::run(0, async |simulation| {
        let (network, mut client, mut server) = connect_hosts(&simulation).await;
        network.set_route_blocked("client", "server", true);
        client.writer.write_u8(1).await.unwrap();
        server.writer.write_u8(2).await.unwrap();
        assert_eq!(client.reader.read_u8().await.unwrap(), 2);
        drop(client);
        assert!(simulation.get_runtime().timeout(SECOND, server.reader.read_u8()).await.is_err());
        network.set_route_blocked("client", "server", false);
        simulation.get_runtime().sleep(*NetworkConfig::default().latency.end()).await;
        assert!((server.is_peer_closed)());
        assert_eq!(server.reader.read_u8().await.unwrap(), 1);
    });
}

#[test]
fn power_loss_is_silent_until_peer_sends() {
    Simulation::run(0, async |simulation| {
        let (network, mut client, server) = connect_hosts(&simulation).await;
        network.discard_sockets("server");
        drop(server);
        assert!(simulation.get_runtime().timeout(SECOND, client.reader.read_u8()).await.is_err());
        client.writer.write_u8(1).await.unwrap();
        assert_eq!(client.reader.read_u8().await.unwrap_err().kind(), ErrorKind::ConnectionReset);
        let error = network.get_host_network("client").connect("server:1").await.err().unwrap();
        assert_eq!(error.kind(), ErrorKind::ConnectionRefused);
    });
}

#[test]
fn disk_can_be_stale_corrupt_and_full() {
    Simulation::run(0, async |simulation| {
        let disk = SimulatedDisk::new(&simulation);
        disk.write_at(2, Bytes::from("old")).await.unwrap();
        let image = disk.get_image();
        disk.write_at(2, Bytes::from("new")).await.unwrap();
        disk.set_image(image);
        assert_eq!(disk.read_at(2, 3).await.unwrap(), "old");
        let faults = DiskFaults { corruption_probability: 1.0, ..DiskFaults::default() };
        disk.set_faults(DiskFaults { is_full: true, ..faults });
        assert_ne!(disk.read_at(2, 3).await.unwrap(), "old");
        let error = disk.write_at(0, Bytes::from("new")).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::StorageFull);
    });
}
