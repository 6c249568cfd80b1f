//! Measures the time from an append to its fsync, for the replica file and for its alternatives.
//! Three replicas each receive 800 records of 13 KB a second. See `journal/replica-file.md`.
//!
//! Usage: `measure_disk DIRECTORY SECONDS_PER_RUN`
#![allow(clippy::disallowed_methods, clippy::disallowed_types, clippy::unwrap_used)]

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use snapdisk_clock::ClockMonitor;
use snapdisk_emulator::MemoryStore;
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::{LogId, RecordNumber};
use snapdisk_replica::{ReplicaClient, ReplicaEnvironment, StreamEvent};
use snapdisk_runtime::system::{SystemDurableFile, SystemNetwork, create_runtime};
use snapdisk_runtime::{DurableFile, Runtime, SECTOR_BYTES, SectorWrite, Task};
use snapdisk_store::{Store, StoreConfig};

const CAPACITY_BYTES: u64 = 1 << 30;
const REPLICA_COUNT: usize = 3;
const RECORDS_PER_SECOND: u64 = 800;
const PACING_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Variant {
    Product,
    FilePerReplica,
    GrowingFile,
    Buffered,
    SynchronousWrites,
    BlockingPool,
    /// At most one group commit every [`PACING_INTERVAL`].
    Paced,
}

#[derive(Clone)]
struct AlternativeFile {
    variant: Variant,
    file: Arc<File>,
    buffer: Arc<Mutex<Vec<u8>>>,
    next_commit_time: Arc<Mutex<Instant>>,
    product_file: Arc<SystemDurableFile>,
}

impl AlternativeFile {
    fn write_blocking(&self, writes: Vec<SectorWrite>) -> io::Result<()> {
        let (file, mut buffer) = (&self.file, self.buffer.lock());
        *self.next_commit_time.lock() = Instant::now() + PACING_INTERVAL;
        let start = buffer.as_ptr().align_offset(SECTOR_BYTES);
        for write in writes {
            let sectors = &mut buffer[start..][..write.get_padded_length()];
            write.copy_to(sectors);
            file.write_all_at(sectors, write.offset)?;
        }
        if self.variant == Variant::SynchronousWrites { Ok(()) } else { file.sync_data() }
    }
}

#[async_trait]
impl DurableFile for AlternativeFile {
    fn get_capacity_bytes(&self) -> u64 {
        CAPACITY_BYTES
    }

    /// Only the scan of the empty file reads.
    async fn read_at(&self, _offset: u64, length: usize) -> io::Result<Bytes> {
        Ok(vec![0; length].into())
    }

    async fn write_and_sync(&self, writes: Vec<SectorWrite>) -> io::Result<()> {
        let file = self.clone();
        if self.variant == Variant::Paced {
            sleep_until(*self.next_commit_time.lock());
        }
        match self.variant {
            Variant::BlockingPool => {
                tokio::task::spawn_blocking(move || file.write_blocking(writes)).await?
            }
            _ => file.write_blocking(writes),
        }
    }

    fn spawn_writer(&self, runtime: &Runtime, writer: BoxFuture<'static, ()>) -> Task<()> {
        self.product_file.spawn_writer(runtime, writer)
    }
}

fn sleep_until(deadline: Instant) {
    std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
}

fn start_client(directory: &Path, variant: Variant) -> ReplicaClient {
    let temporary_file = tempfile::NamedTempFile::new_in(directory).unwrap();
    let product_file =
        Arc::new(SystemDurableFile::open(temporary_file.path(), CAPACITY_BYTES).unwrap());
    let open_alternative = |flags| {
        let mut options = File::options();
        let file = options.write(true).custom_flags(flags).open(&temporary_file);
        Arc::new(AlternativeFile {
            variant,
            file: Arc::new(file.unwrap()),
            buffer: Arc::new(vec![0; 8 << 20].into()),
            next_commit_time: Arc::new(Instant::now().into()),
            product_file: product_file.clone(),
        })
    };
    let file: Arc<dyn DurableFile> = match variant {
        Variant::Buffered => open_alternative(0),
        Variant::SynchronousWrites => open_alternative(libc::O_DIRECT | libc::O_DSYNC),
        Variant::BlockingPool | Variant::Paced => open_alternative(libc::O_DIRECT),
        _ => product_file,
    };
    ReplicaClient::start(ReplicaEnvironment {
        runtime: create_runtime(),
        store: Store::new(create_runtime(), Arc::new(MemoryStore::new()), StoreConfig::default()),
        clock_monitor: ClockMonitor::new(create_runtime(), 1),
        network: Arc::new(SystemNetwork),
        name: String::new(),
        address: String::new(),
        file: Some(file),
    })
}

async fn measure_variant(directory: &Path, variant: Variant, seconds: u64) {
    let client_count = if variant == Variant::FilePerReplica { REPLICA_COUNT } else { 1 };
    let clients: Vec<_> = (0..client_count).map(|_| start_client(directory, variant)).collect();
    let member = Incarnation { log: LogId(1), name: String::new(), address: String::new() };
    let latencies = Arc::<Mutex<Vec<Duration>>>::default();
    let mut streams = Vec::new();
    for client in clients.iter().cycle().take(REPLICA_COUNT) {
        let append_times = Arc::<Mutex<VecDeque<(u64, Instant)>>>::default();
        let (times, latencies) = (append_times.clone(), latencies.clone());
        let observer = Arc::new(move |event| {
            let StreamEvent::Durable(end) = event else { return };
            while let Some((_, time)) = times.lock().pop_front_if(|(number, _)| *number < end.0) {
                latencies.lock().push(time.elapsed());
            }
        });
        let stream = client.create_replica(member.log, &member, LogId(2), 1, observer).await;
        streams.push((stream.unwrap(), append_times));
    }
    let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    let (record, start_cpu_time) = (Bytes::from(vec![7; 13_000]), get_cpu_time());
    let mut due_time = Instant::now();
    for number in 0..(seconds + 1) * RECORDS_PER_SECOND {
        if number == RECORDS_PER_SECOND {
            latencies.lock().clear();
        }
        for (stream, append_times) in &streams {
            due_time += Duration::from_secs(1) / (RECORDS_PER_SECOND as u32 * REPLICA_COUNT as u32);
            sleep_until(due_time);
            append_times.lock().push_back((number, Instant::now()));
            stream.append(RecordNumber(number), record.clone());
            if variant != Variant::GrowingFile && number % 200 == 199 {
                stream.trim(RecordNumber(number - 100).min(stream.get_durable_end()));
            }
        }
    }
    while streams.iter().any(|(stream, _)| stream.get_queued_bytes() > 0 && !stream.is_failed()) {
        std::thread::sleep(Duration::from_millis(1));
    }
    assert!(streams.iter().all(|(stream, _)| !stream.is_failed()), "a write has failed");
    let core_count = (get_cpu_time() - start_cpu_time).as_secs_f64() / (seconds + 1) as f64;
    let mut latencies = latencies.lock();
    latencies.sort();
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    println!("{variant:?}: p50 {p50:.2?} p99 {p99:.2?} cores {core_count:.2}");
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    use Variant::*;
    let arguments: Vec<_> = std::env::args().collect();
    let [_, directory, seconds] = &arguments[..] else {
        panic!("usage: measure_disk DIRECTORY SECONDS_PER_RUN");
    };
    for variant in
        [Product, FilePerReplica, GrowingFile, Buffered, SynchronousWrites, BlockingPool, Paced]
            .repeat(3)
    {
        measure_variant(&PathBuf::from(directory), variant, seconds.parse().unwrap()).await;
    }
}
