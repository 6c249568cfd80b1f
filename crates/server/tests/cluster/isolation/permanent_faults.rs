//! One volume's prefix or one shard fails for good, under default settings. Everything that does not
//! depend on it continues, while the clients of the failed volumes hold whatever they can get.
//! See `journal/audit-of-shared-resources.md`.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use snapdisk_api::{
    CheckRequest, CreateBackupRequest, CreateSnapshotRequest, CreateVolumeRequest, DurabilityClass,
    GcRequest, MoveVolumeRequest, PageRequest, SetScheduleRequest, SnapshotSchedule,
};
use snapdisk_emulator::FaultConfig;
use snapdisk_format::catalog::get_name_key;
use snapdisk_format::keys::get_log_state_key;
use snapdisk_nbd::{Client, Command, Request};
use snapdisk_runtime::Task;
use snapdisk_server::Server;

use super::{MIB, create_data};
use crate::harness::*;
use crate::known_issues::shared_stalls::get_log_shard;
use crate::replica_sets::use_separate_domains;

const SERVER_COUNT: usize = 5;
const SHARD_COUNT: usize = 4;
const HEALTHY_VOLUME_COUNT: usize = 8;
/// More than any class has slots for checkpoints, or any budget has headroom for.
const FAILED_SHARD_VOLUME_COUNT: usize = 40;
/// The bytes at the start of each volume, which its snapshot `base` has.
const BASE_BYTES: u64 = 2 * MIB;
/// The time in which a server leaves the failed shard of its log.
const MAX_COMMIT_SECONDS: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum FaultScope {
    Volume,
    Shard,
}

struct Scenario<'a> {
    cluster: &'a Cluster,
    scope: FaultScope,
    seed: u64,
    failed_shard: usize,
    healthy_names: Vec<String>,
    failed_names: Vec<String>,
    /// The operations that have exceeded their timeouts.
    stalls: RefCell<Vec<String>>,
}

impl Scenario<'_> {
    fn choose_names(&self, prefix: &str, is_on_failed_shard: bool, count: usize) -> Vec<String> {
        let is_selected = |name: &String| {
            let shard_index = self.cluster.store.get_shard_index(&get_name_key(name));
            (shard_index == self.failed_shard) == is_on_failed_shard
        };
        (0..).map(|index| format!("{prefix}{index}")).filter(is_selected).take(count).collect()
    }

    async fn expect_completion(&self, operation: &str, seconds: u64, future: impl Future) {
        let start = self.cluster.runtime.now();
        if self.cluster.runtime.timeout(Duration::from_secs(seconds), future).await.is_err() {
            self.stalls.borrow_mut().push(operation.to_owned());
        }
        if operation != "commit" {
            println!("{operation}: {:?}", self.cluster.runtime.now() - start);
        }
    }

    /// Creates a volume on server 0, with its snapshot `base`. Returns a write-back connection.
    async fn create_volume(&self, name: &str, durability: DurabilityClass) -> Client {
        let (cluster, id) = (self.cluster, self.cluster.create_request_id());
        let request = CreateVolumeRequest {
            name: name.into(),
            size_bytes: VOLUME_BYTES,
            durability: Some(durability),
            ..Default::default()
        };
        let create = async move |server: Server| server.volumes.create_volume(id, request).await;
        cluster.nodes[0].call(create).await.unwrap();
        let client =
            cluster.connect(0, &get_write_back_name(&cluster.read_manifest(name).await)).await;
        client.write(0, create_data(1, BASE_BYTES)).await.unwrap();
        cluster.add_snapshot(name, "base").await;
        client
    }

    /// Server 1 has cached only the block map of the result.
    async fn open_cold_snapshot(&self, name: &str) -> Client {
        let client = self.cluster.connect(1, &format!("{name}@base")).await;
        let request = Request::new(Command::BlockStatus, 0, BASE_BYTES as u32);
        client.send(request, Bytes::new()).await.unwrap();
        client
    }

    async fn start_fault(&self, is_hanging: bool) {
        let shard = &self.cluster.shards[self.failed_shard];
        let key_substring = match self.scope {
            FaultScope::Volume => {
                let suffix = if self.seed % 4 < 2 { "" } else { "segments/" };
                format!(
                    "volumes/{}/{suffix}",
                    self.cluster.read_manifest(&self.failed_names[0]).await.id
                )
            }
            FaultScope::Shard => String::new(),
        };
        let (is_unavailable, hang_probability) = (!is_hanging, f64::from(is_hanging));
        shard.set_config(FaultConfig {
            key_substring,
            is_unavailable,
            hang_probability,
            ..shard.get_config()
        });
    }

    /// Sends reads, writes and calls that cannot complete.
    fn load_failed_volumes(&self, writers: &[Client], readers: &[Client]) -> Vec<Task<()>> {
        let (small_data, large_data) = (create_data(2, MIB / 2), create_data(2, 8 * MIB));
        let mut calls = Vec::new();
        for ((name, writer), reader) in self.failed_names.iter().zip(writers).zip(readers) {
            let (name, node, id) =
                (name.clone(), &self.cluster.nodes[0], self.cluster.create_request_id());
            let (runtime, server) = (node.process.get_runtime(), node.server.clone());
            drop(writer.write(64 * MIB, small_data.clone()));
            drop(writer.flush());
            for index in 0..400 / writers.len().min(10) as u64 {
                let offset = index * 211 * 4096 % BASE_BYTES;
                drop(reader.send(Request::new(Command::Read, offset, BLOCK_BYTES), Bytes::new()));
            }
            for index in 0..40_u64.div_ceil(writers.len() as u64) {
                drop(writer.write((16 + index) * 8 * MIB, large_data.clone()));
            }
            calls.push(runtime.clone().spawn(async move {
                runtime.sleep(Duration::from_secs(1)).await;
                let snapshot = CreateSnapshotRequest { name: "stalled".into() };
                let gc = GcRequest { volume: Some(name.clone()), ..Default::default() };
                let check = CheckRequest { volume: Some(name.clone()), verify_data: true };
                drop(futures::join!(
                    server.volumes.create_snapshot(id, &name, snapshot),
                    server.volumes.move_volume(id, &name, MoveVolumeRequest::default()),
                    server.jobs.run_gc(gc, &|_| ()),
                    server.jobs.run_check(check, &|_| ()),
                ));
            }));
        }
        calls
    }

    /// Returns the last committed value.
    async fn commit_until(&self, client: &Client, is_stopped: &Cell<bool>) -> u64 {
        let mut value = 0;
        while !is_stopped.get() {
            value += 1;
            let commit = async {
                client.write(BASE_BYTES, create_block(value)).await.unwrap();
                client.flush().await.unwrap();
            };
            self.expect_completion("commit", MAX_COMMIT_SECONDS, commit).await;
            self.cluster.sleep(1.0).await;
        }
        value
    }

    async fn expect_transfers(&self, writers: &[Client], readers: &[Client]) {
        let read = async |client: &Client| {
            assert!(client.read(0, MIB as u32).await.unwrap() == create_data(1, MIB));
        };
        self.expect_completion("cold reads", 5, join_all(readers.iter().map(read))).await;
        let commit = async |client: &Client| {
            client.write(64 * MIB, create_data(3, 8 * MIB)).await.unwrap();
            client.flush().await.unwrap();
        };
        self.expect_completion("large commits", 2, join_all(writers[..2].iter().map(commit))).await;
    }

    async fn expect_volume_calls(&self) {
        let (cluster, names) = (self.cluster, &self.list_checkpointing_names());
        let snapshots = join_all(names.iter().map(|name| cluster.add_snapshot(name, "saved")));
        self.expect_completion("snapshots", 20, snapshots).await;
        let forks = self.choose_names("fork", false, 2);
        let add_fork = async |(source, name): (&String, &String)| {
            cluster.add_fork(source, None, name).await;
            let client = cluster.connect(0, name).await;
            client.write(0, create_block(2)).await.unwrap();
            assert!(client.read(MIB, BLOCK_BYTES).await.unwrap() == create_block(1));
            cluster.remove_volume(name).await;
        };
        self.expect_completion("forks", 20, join_all(names.iter().zip(&forks).map(add_fork))).await;
        let moves = join_all(names[..4].iter().map(|name| cluster.move_volume(name, 0, 2)));
        self.expect_completion("moves", 20, moves).await;
    }

    async fn expect_background_work(&self) {
        let cluster = self.cluster;
        let wait_for_work = async |name: &String| {
            let (initial, now) =
                (cluster.read_manifest(name).await, cluster.runtime.get_unix_time());
            loop {
                cluster.sleep(1.0).await;
                let manifest = cluster.read_manifest(name).await;
                let is_scheduled =
                    manifest.snapshots.iter().any(|it| it.created_at_unix_seconds > now.as_secs());
                let needs_schedule = *name == self.healthy_names[0];
                if manifest.covered_sequence > initial.covered_sequence
                    && (is_scheduled || !needs_schedule)
                {
                    return;
                }
            }
        };
        let names = self.list_checkpointing_names();
        let work = join_all(names.iter().map(wait_for_work));
        self.expect_completion("checkpoints and schedules", 90, work).await;
    }

    /// A job for all volumes needs every shard, and waits for a while for a failed volume.
    async fn expect_jobs(&self) {
        let (node, name) = (&self.cluster.nodes[0], &self.healthy_names[2]);
        let mut selections = vec![(Some(name.clone()), 30, Vec::new())];
        if self.scope == FaultScope::Volume {
            selections.push((None, 400, self.failed_names.clone()));
            let list =
                node.call(async |it: Server| it.lister.list_volumes(PageRequest::default()).await);
            let list = async {
                let items = list.await.unwrap().items.into_iter().filter(|it| it.problem.is_none());
                assert!(items.count() >= HEALTHY_VOLUME_COUNT);
            };
            self.expect_completion("listing", 90, list).await;
        }
        for (volume, seconds, expected_names) in selections {
            let check_problems = |problems: Vec<snapdisk_api::Problem>| {
                let is_expected = |it: &snapdisk_api::Problem| expected_names.contains(&it.volume);
                if !problems.iter().all(is_expected)
                    || problems.is_empty() != expected_names.is_empty()
                {
                    self.stalls.borrow_mut().push(format!("{problems:?}"));
                }
            };
            let request = GcRequest { volume: volume.clone(), ..Default::default() };
            let gc = node.call(async |it: Server| it.jobs.run_gc(request, &|_| ()).await);
            let gc = async { check_problems(gc.await.unwrap().problems) };
            let request = CheckRequest { volume: volume.clone(), verify_data: true };
            let check = node.call(async |it: Server| it.jobs.run_check(request, &|_| ()).await);
            let check = async { check_problems(check.await.unwrap().problems) };
            let request = CreateBackupRequest {
                volumes: Vec::from_iter(volume.clone()),
                ..Default::default()
            };
            // A backup also reads the cluster's own records, whose shards can be any.
            let backup = async {
                if self.scope == FaultScope::Volume {
                    check_problems(self.cluster.request_backup(request).await.problems);
                }
            };
            let labels = ["gc", "check", "backup"].map(|job| format!("{job} of {volume:?}"));
            futures::join!(
                self.expect_completion(&labels[0], seconds, gc),
                self.expect_completion(&labels[1], seconds, check),
                self.expect_completion(&labels[2], seconds, backup),
            );
        }
    }

    /// Omits the `replicated` volumes if their owner's log has failed. See `log_shard_outage.rs`.
    fn list_checkpointing_names(&self) -> Vec<String> {
        let has_failed_log =
            self.scope == FaultScope::Shard && get_log_shard(self.cluster, 0) == self.failed_shard;
        self.healthy_names.iter().step_by(1 + usize::from(has_failed_log)).cloned().collect()
    }

    async fn expect_values(&self, operation: &str, values: &[u64]) {
        let names = self.list_checkpointing_names();
        let verify = async |(name, &value): (&String, &u64)| {
            let client = self.cluster.connect(1, name).await;
            assert!(client.read(BASE_BYTES, BLOCK_BYTES).await.unwrap() == create_block(value));
            client.write(0, create_block(1)).await.unwrap();
        };
        let reads = self.healthy_names.iter().zip(values).filter(|(name, _)| names.contains(name));
        let reads = join_all(reads.map(verify));
        self.expect_completion(operation, 30, reads).await;
    }

    async fn run(&self, is_hanging: bool) {
        let cluster = self.cluster;
        let classes = [DurabilityClass::Store, DurabilityClass::Replicated].into_iter().cycle();
        let names = || self.healthy_names.iter().chain(&self.failed_names);
        let writers = join_all(names().zip(classes).map(|it| self.create_volume(it.0, it.1))).await;
        let readers = join_all(names().map(|name| self.open_cold_snapshot(name))).await;
        let (writers, failed_writers) = writers.split_at(HEALTHY_VOLUME_COUNT);
        let (readers, failed_readers) = readers.split_at(HEALTHY_VOLUME_COUNT);
        let set_schedule = async |name: &String| {
            let schedule = Some(SnapshotSchedule { interval_seconds: 20, retention_seconds: 3600 });
            let (id, name, request) =
                (cluster.create_request_id(), name.clone(), SetScheduleRequest { schedule });
            let call = async move |it: Server| it.volumes.set_schedule(id, &name, request).await;
            cluster.nodes[0].call(call).await.unwrap();
        };
        join_all(self.failed_names.iter().chain(&self.healthy_names[..1]).map(set_schedule)).await;
        cluster.sleep(2.0).await;
        self.start_fault(is_hanging).await;
        let _calls = self.load_failed_volumes(failed_writers, failed_readers);
        let is_stopped = Cell::new(false);
        let operations = async {
            cluster.sleep(10.0).await;
            self.expect_transfers(writers, readers).await;
            self.expect_volume_calls().await;
            self.expect_background_work().await;
            self.expect_jobs().await;
            is_stopped.set(true);
        };
        let commits = join_all(writers.iter().map(|it| self.commit_until(it, &is_stopped)));
        let (values, ()) = futures::join!(commits, operations);
        if self.stalls.borrow().iter().any(|it| it == "commit") {
            return;
        }
        cluster.kill_node(2);
        self.expect_values("failover", &values).await;
        // The shutdown itself waits for the failed volumes.
        let (runtime, server) =
            (cluster.nodes[0].process.get_runtime(), cluster.nodes[0].server.clone());
        let _shutdown = runtime.spawn(async move { server.shut_down().await });
        let names = self.list_checkpointing_names();
        let has_left = async |name: &String| {
            while cluster.get_owner_name(name).await.as_ref() == Some(&cluster.nodes[0].name) {}
        };
        self.expect_completion("shutdown", 20, join_all(names.iter().map(has_left))).await;
        self.expect_values("reads after the shutdown", &values).await;
    }
}

/// The seed selects the shard, whether requests hang or fail, and whether only a volume's segments do.
fn run_with_permanent_fault(scope: FaultScope, seed: u64) {
    run_seed(seed, SERVER_COUNT, SHARD_COUNT, use_separate_domains, async |cluster| {
        let failed_shard = (seed / 2) as usize % SHARD_COUNT;
        // The clients start on server 0, read snapshots on server 1, and move to server 2.
        cluster.nodes[1..].sort_by_key(|node| {
            let key = get_log_state_key(node.server.get_statistics().engine.log);
            cluster.store.get_shard_index(&key) == failed_shard
        });
        let mut scenario = Scenario {
            cluster,
            scope,
            seed,
            failed_shard,
            healthy_names: Vec::new(),
            failed_names: Vec::new(),
            stalls: RefCell::default(),
        };
        println!(
            "seed {seed}: shard {failed_shard}, and the log of server 0 is on {}",
            get_log_shard(cluster, 0)
        );
        let failed_count = if scope == FaultScope::Shard { FAILED_SHARD_VOLUME_COUNT } else { 1 };
        scenario.failed_names = scenario.choose_names("failed", true, failed_count);
        scenario.healthy_names = scenario.choose_names("healthy", false, HEALTHY_VOLUME_COUNT);
        if scope == FaultScope::Volume {
            let neighbors = scenario.choose_names("neighbor", true, HEALTHY_VOLUME_COUNT / 2);
            scenario.healthy_names.splice(..neighbors.len(), neighbors);
        }
        scenario.run(seed % 2 == 1).await;
        let mut stalls = scenario.stalls.take();
        stalls.dedup();
        assert!(
            stalls.is_empty(),
            "these have waited for a fault that they do not depend on: {stalls:?}"
        );
    });
}

#[test]
fn errors_of_one_shard_stall_only_what_depends_on_it() {
    (0..8).step_by(2).for_each(|seed| run_with_permanent_fault(FaultScope::Shard, seed));
}

#[test]
fn hanging_shard_stalls_only_what_depends_on_it() {
    (1..8).step_by(2).for_each(|seed| run_with_permanent_fault(FaultScope::Shard, seed));
}

#[test]
fn errors_of_one_volume_stall_only_what_depends_on_it() {
    (0..4).step_by(2).for_each(|seed| run_with_permanent_fault(FaultScope::Volume, seed));
}

#[test]
fn hanging_volume_stalls_only_what_depends_on_it() {
    (1..4).step_by(2).for_each(|seed| run_with_permanent_fault(FaultScope::Volume, seed));
}
