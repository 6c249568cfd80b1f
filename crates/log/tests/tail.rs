//! Closing, replaying and reclaiming a replicated log, with scripted members.
#![allow(clippy::unwrap_used)]

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use snapdisk_emulator::MemoryStore;
use snapdisk_format::block::{ObjectBuilder, VerifiedBlock};
use snapdisk_format::log::{
    BatchLayout, BatchRecord, EntryMetadata, LogPhase, LogState, StoredExtent,
};
use snapdisk_format::manifest::{Durability, Incarnation, Manifest, VolumeState};
use snapdisk_format::replication::{
    ReplicaMember, ReplicaSet, Replication, create_record_builder, finish_record,
};
use snapdisk_format::{
    BLOCK_SIZE, BlockIndex, EntryNumber, Epoch, LogId, ObjectId, RecordNumber, ReplicaId, VolumeId,
    WriteSequence, keys,
};
use snapdisk_log::recovery::{ClosedLogCache, read_closed_log};
use snapdisk_log::replay::{Replay, read_replay};
use snapdisk_log::takeover::CopyCondition::{Complete, Damaged, Restarted};
use snapdisk_log::takeover::{
    CloseError, CopyCondition, MemberFailure, RecordReader, ReplicaCopy, ReplicaSealer,
    close_replicated_log, declare_server_lost, read_log_state, reclaim_log,
};
use snapdisk_records::{read_manifest, swap_manifest, swap_record};
use snapdisk_runtime::Runtime;
use snapdisk_sim_runtime::Simulation;
use snapdisk_store::{Store, StoreConfig};

use self::Member::{Holds, Stopped, Unreadable, Wiped};

const INCARNATION: LogId = LogId(7);
const VOLUME: VolumeId = VolumeId(1);

#[derive(Clone)]
enum Member {
    Stopped,
    Wiped,
    Holds(CopyCondition, Range<u64>),
    /// Fails after the last record.
    Unreadable(CopyCondition, Range<u64>),
}

struct Members([Member; 3]);
struct Records(VecDeque<Result<Bytes, MemberFailure>>);

impl RecordReader for Records {
    async fn read_next_record(&mut self) -> Result<Option<Bytes>, MemberFailure> {
        self.0.pop_front().transpose()
    }
}

impl ReplicaSealer for Members {
    type Reader = Records;

    async fn seal_replica(
        &self,
        member: &ReplicaMember,
    ) -> Result<Option<ReplicaCopy<Records>>, MemberFailure> {
        let failure = MemberFailure("connection reset".to_owned());
        let (condition, numbers, failure) = match self.0[member.replica.0 as usize].clone() {
            Stopped => return Err(failure),
            Wiped => return Ok(None),
            Holds(condition, numbers) => (condition, numbers, None),
            Unreadable(condition, numbers) => (condition, numbers, Some(Err(failure))),
        };
        let end = RecordNumber(numbers.end);
        let records = numbers.map(|number| {
            let mut builder = create_record_builder(INCARNATION.get_replicated_log(), 0, false);
            let batch = append_batch(&mut builder, number);
            Ok(finish_record(builder, vec![batch]))
        });
        Ok(Some(ReplicaCopy {
            condition,
            end,
            remaining_grant: Default::default(),
            reader: Records(records.chain(failure).collect()),
        }))
    }
}

/// Batch `number` fills the block with that index with the low byte of `number`.
fn append_batch(builder: &mut ObjectBuilder, number: u64) -> BatchRecord {
    let first_block = BlockIndex(number);
    let location = builder.append_block(first_block, &[number as u8; BLOCK_SIZE]);
    BatchRecord {
        volume: VOLUME,
        epoch: Epoch(0),
        previous_sequence: WriteSequence(number),
        last_sequence: WriteSequence(number + 1),
        gateway_position: None,
        layout: BatchLayout {
            object: location.object,
            offset: location.offset,
            zero_ranges: Vec::new(),
            extents: vec![StoredExtent {
                first_block,
                block_lengths: vec![location.length as u16],
            }],
        },
    }
}

fn create_member(index: u64) -> ReplicaMember {
    let name = format!("server-{index}");
    let server = Incarnation { log: INCARNATION, name: name.clone(), address: name.clone() };
    ReplicaMember { replica: ReplicaId(index), server, failure_domain: name }
}

struct Fixture {
    runtime: Runtime,
    store: Store,
    objects: Arc<MemoryStore>,
    log: LogId,
}

/// Runs `test` on an open log whose entries have the first `stored_count` batches.
fn run_test(stored_count: u64, test: impl AsyncFnOnce(Fixture)) {
    Simulation::run(1, async |simulation| {
        let (runtime, log) = (simulation.get_runtime(), INCARNATION.get_replicated_log());
        let objects = Arc::new(MemoryStore::new());
        let store = Store::new(runtime.clone(), objects.clone(), StoreConfig::default());
        let set = ReplicaSet { version: 1, members: (0..3).map(create_member).collect() };
        let state = LogState {
            version: 0,
            commit_id: 0,
            phase: LogPhase::Open,
            trim_point: EntryNumber(0),
            trimmed_ranges: Vec::new(),
            retained_entries: Vec::new(),
            stored_end: EntryNumber(0),
            acknowledged_end: None,
            uses_secondary_shard: false,
            index_interval: 32,
            remaining_lease_milliseconds: 0,
            lease_milliseconds: 1500,
            volumes: Vec::new(),
            is_rebuilt: false,
            is_overloaded: false,
            summaries: Vec::new(),
            replica_set_copy: None,
            peer_set: None,
            fence_status: Default::default(),
            replication: Some(Replication { set, ..Replication::new(INCARNATION) }),
        };
        swap_record(&store, &keys::get_log_state_key(log), None, state).await.unwrap();
        let manifest = Manifest {
            owner: Some(create_member(0).server),
            epoch_durability: Durability::Replicated,
            ..Manifest::new(VOLUME, "", VolumeState::Ready)
        };
        swap_record(&store, &keys::get_manifest_key(VOLUME), None, manifest).await.unwrap();
        for number in 0..stored_count {
            let object = ObjectId::LogEntry { log, number: EntryNumber(number) };
            let mut builder = ObjectBuilder::new(object, 0, false);
            let batches = vec![append_batch(&mut builder, number)];
            let entry = EntryMetadata { batches, ..EntryMetadata::default() }.finish_entry(builder);
            store.create_immutable(&keys::get_object_key(object), entry).await.unwrap();
        }
        test(Fixture { runtime, store, objects, log }).await;
    });
}

impl Fixture {
    async fn close_log(&self, members: [Member; 3]) -> Result<LogState, CloseError> {
        let Self { runtime, store, log, .. } = self;
        let state = read_log_state(store, *log).await?;
        Ok(close_replicated_log(runtime, store, &Members(members), *log, state).await?.value)
    }

    async fn assert_awaited(&self, members: [Member; 3], indices: &[u64]) {
        let names = Vec::from_iter(indices.iter().map(|&index| create_member(index).server.name));
        assert_eq!(self.close_log(members).await, Err(CloseError::AwaitingServers(names.clone())));
        let state = read_log_state(&self.store, self.log).await.unwrap().value;
        assert_eq!(state.phase, LogPhase::Revoked);
        assert_eq!(state.replication.unwrap().awaited_servers, names);
    }

    async fn declare_lost(&self, index: u64) -> bool {
        let state = read_log_state(&self.store, self.log).await.unwrap();
        let name = create_member(index).server.name;
        declare_server_lost(&self.runtime, &self.store, self.log, state, &name).await.unwrap()
    }

    /// Verifies the replayed blocks, and returns their number. Returns `None` for a damaged log.
    async fn count_replayed_batches(&self) -> Option<usize> {
        let mut manifest = read_manifest(&self.store, VOLUME).await.unwrap().value;
        manifest.add_owner_to_replay();
        let cache = ClosedLogCache::new(self.runtime.clone(), self.store.clone());
        let replay = read_replay(&self.store, &cache, &mut manifest).await.unwrap();
        let Replay::Complete(batches) = replay else { return None };
        for (number, batch) in batches.iter().enumerate() {
            let (index, location) = batch.layout.iterate_blocks().next().unwrap();
            let location = location.unwrap();
            let range = u64::from(location.offset)..u64::from(location.offset + location.length);
            let key = keys::get_object_key(location.object);
            let bytes = self.store.get_range(&key, range).await.unwrap().unwrap();
            let mut block = [0; BLOCK_SIZE];
            let verified_block = VerifiedBlock::verify(&bytes, index, location).unwrap();
            verified_block.decompress_into(&mut block).unwrap();
            assert_eq!(block, [number as u8; BLOCK_SIZE]);
        }
        Some(batches.len())
    }

    /// Replaces the state as a rebuild does.
    async fn rebuild_state(&self) {
        self.edit_state(|state| {
            (state.phase, state.is_rebuilt) = (LogPhase::Revoked, true);
            state.replication.as_mut().unwrap().tail = None;
        })
        .await;
    }

    async fn edit_state(&self, edit: impl FnOnce(&mut LogState)) {
        let mut state = read_log_state(&self.store, self.log).await.unwrap();
        edit(&mut state.value);
        let key = keys::get_log_state_key(self.log);
        swap_record(&self.store, &key, Some(&state.etag), state.value).await.unwrap();
    }

    async fn get_last_stored_sequence(&self) -> Option<u64> {
        let state = read_log_state(&self.store, self.log).await.unwrap();
        let log = read_closed_log(&self.store, self.log, &state).await.unwrap();
        log.iterate_batches(VOLUME, Epoch(0)).map(|batch| batch.last_sequence.0).max()
    }

    async fn is_lossy(&self) -> bool {
        let state = read_log_state(&self.store, self.log).await.unwrap();
        read_closed_log(&self.store, self.log, &state).await.unwrap().is_lossy()
    }

    async fn reclaim_log(&self) -> Vec<VolumeId> {
        reclaim_log(&self.runtime, &self.store, self.log).await.unwrap()
    }
}

#[test]
fn one_complete_replica_supplies_a_tail_of_several_entries() {
    run_test(3, async |fixture| {
        let state = fixture.close_log([Stopped, Holds(Complete, 1..600), Stopped]).await.unwrap();
        assert_eq!(state.phase, LogPhase::Closed { end: EntryNumber(3) });
        assert_eq!(state.get_tail().unwrap().entry_sizes.len(), 3);
        assert_eq!(fixture.count_replayed_batches().await, Some(600));
        assert!(!fixture.is_lossy().await);
    });
}

#[test]
fn failed_read_continues_with_another_complete_replica() {
    run_test(0, async |fixture| {
        let members = [Stopped, Unreadable(Complete, 0..2), Holds(Complete, 0..5)];
        fixture.close_log(members).await.unwrap();
        assert_eq!(fixture.count_replayed_batches().await, Some(5));
    });
}

#[test]
fn restarted_members_must_all_respond_and_the_highest_record_number_wins() {
    run_test(8, async |fixture| {
        let [old, new] = [Holds(Restarted, 0..9), Holds(Restarted, 8..11)];
        fixture.assert_awaited([old.clone(), Stopped, old.clone()], &[1]).await;
        fixture.assert_awaited([old.clone(), Unreadable(Restarted, 8..11), Wiped], &[1]).await;
        fixture.close_log([old, new, Wiped]).await.unwrap();
        assert_eq!(fixture.count_replayed_batches().await, Some(11));
    });
}

#[test]
fn loss_of_two_servers_loses_no_record() {
    run_test(0, async |fixture| {
        let members = [Stopped, Stopped, Holds(Restarted, 0..4)];
        assert!(!fixture.declare_lost(0).await, "an open log waits for no server");
        fixture.assert_awaited(members.clone(), &[0, 1]).await;
        assert!(fixture.declare_lost(0).await && !fixture.declare_lost(2).await);
        fixture.assert_awaited(members.clone(), &[1]).await;
        assert!(fixture.declare_lost(1).await);
        fixture.close_log(members).await.unwrap();
        assert_eq!(fixture.count_replayed_batches().await, Some(4));
        assert!(!fixture.is_lossy().await);
    });
}

#[test]
fn sole_restarted_copy_needs_an_operator_but_a_complete_one_does_not() {
    for second_member in [Wiped, Holds(Damaged, 0..2)] {
        run_test(0, async |fixture| {
            let members = [Wiped, second_member.clone(), Holds(Restarted, 0..4)];
            fixture.assert_awaited(members, &[0, 1]).await;
            fixture.close_log([Wiped, second_member, Holds(Complete, 0..4)]).await.unwrap();
            assert_eq!(fixture.count_replayed_batches().await, Some(4));
        });
    }
}

#[test]
fn loss_of_all_copies_needs_an_operator_and_stays_recorded() {
    for (last_member, batch_count) in [(Wiped, 0), (Holds(Damaged, 0..2), 2)] {
        run_test(0, async |fixture| {
            let members = [Wiped, Wiped, last_member];
            fixture.assert_awaited(members.clone(), &[0, 1, 2]).await;
            for index in 0..3 {
                assert!(fixture.declare_lost(index).await);
            }
            fixture.close_log(members).await.unwrap();
            assert_eq!(fixture.reclaim_log().await.is_empty(), batch_count == 0);
            assert_eq!(fixture.count_replayed_batches().await, Some(batch_count));
            assert!(fixture.is_lossy().await);
        });
    }
}

#[test]
fn tail_keeps_the_log_until_its_volume_is_released() {
    run_test(0, async |fixture| {
        let Fixture { runtime, store, .. } = &fixture;
        // This attempt leaves an unselected tail.
        fixture.assert_awaited([Wiped, Unreadable(Complete, 0..5000), Wiped], &[1]).await;
        fixture.close_log([Stopped, Holds(Complete, 0..2), Stopped]).await.unwrap();
        assert_eq!(fixture.reclaim_log().await, [VOLUME]);
        assert_eq!(fixture.count_replayed_batches().await, Some(2));
        let prefix = keys::get_log_entry_prefix(fixture.log);
        assert!(fixture.objects.list_objects(&prefix).len() > 2);

        let manifest = read_manifest(store, VOLUME).await.unwrap();
        let released = Manifest { owner: None, ..manifest.value.clone() };
        swap_manifest(runtime, store, &manifest, released).await.unwrap();
        assert_eq!(fixture.reclaim_log().await, []);
        assert_eq!(fixture.objects.list_objects(&prefix).len(), 1, "only the seal remains");
    });
}

#[test]
fn missing_entry_is_damage_despite_an_older_record_in_the_tail() {
    run_test(3, async |fixture| {
        fixture.close_log([Stopped, Holds(Complete, 0..2), Stopped]).await.unwrap();
        let key = keys::get_log_entry_key(fixture.log, EntryNumber(2));
        fixture.store.delete(&[key]).await.unwrap();
        assert_eq!(fixture.count_replayed_batches().await, None);
    });
}

#[test]
fn missing_tail_entry_is_damage() {
    run_test(1, async |fixture| {
        let state = fixture.close_log([Stopped, Holds(Complete, 0..2), Stopped]).await.unwrap();
        let key = keys::get_log_entry_key(fixture.log, state.get_tail().unwrap().first_entry);
        fixture.store.delete(&[key]).await.unwrap();
        assert_eq!(fixture.count_replayed_batches().await, None);
    });
}

#[test]
fn missing_tail_entry_is_harmless_if_it_only_repeats_stored_records() {
    run_test(2, async |fixture| {
        let state = fixture.close_log([Stopped, Holds(Complete, 0..2), Stopped]).await.unwrap();
        let key = keys::get_log_entry_key(fixture.log, state.get_tail().unwrap().first_entry);
        fixture.store.delete(&[key]).await.unwrap();
        assert_eq!(fixture.count_replayed_batches().await, Some(2));
    });
}

#[test]
fn gap_before_the_tail_is_damage() {
    run_test(1, async |fixture| {
        fixture.close_log([Stopped, Holds(Complete, 2..4), Stopped]).await.unwrap();
        assert_eq!(fixture.count_replayed_batches().await, None);
    });
}

#[test]
fn wiped_member_of_a_rebuilt_log_does_not_prove_an_earlier_close() {
    run_test(0, async |fixture| {
        // This attempt leaves a seal, and a part of a tail.
        fixture.assert_awaited([Wiped, Unreadable(Complete, 0..5000), Wiped], &[1]).await;
        fixture.rebuild_state().await;
        fixture.assert_awaited([Stopped, Wiped, Stopped], &[0, 2]).await;
        fixture.assert_awaited([Wiped, Wiped, Holds(Damaged, 0..2)], &[0, 1, 2]).await;
        let members = [Wiped, Wiped, Holds(Restarted, 0..5001)];
        fixture.assert_awaited(members.clone(), &[0, 1]).await;
        assert!(fixture.declare_lost(0).await && fixture.declare_lost(1).await);
        fixture.close_log(members).await.unwrap();
        assert_eq!(fixture.get_last_stored_sequence().await, Some(5001));
    });
}

#[test]
fn rebuilt_log_with_a_complete_tail_needs_no_member() {
    run_test(0, async |fixture| {
        fixture.close_log([Stopped, Holds(Complete, 0..4), Stopped]).await.unwrap();
        fixture.rebuild_state().await;
        fixture.close_log([Stopped, Wiped, Stopped]).await.unwrap();
        assert_eq!(fixture.get_last_stored_sequence().await, Some(4));
    });
}

#[test]
fn declaration_covers_only_one_of_two_members_with_the_same_name() {
    run_test(0, async |fixture| {
        let Fixture { runtime, store, log, .. } = &fixture;
        let rename = |state: &mut LogState| {
            state.replication.as_mut().unwrap().set.members[2].server.name = "server-1".to_owned();
        };
        fixture.edit_state(rename).await;
        fixture.close_log([Stopped, Stopped, Stopped]).await.unwrap_err();
        assert!(fixture.declare_lost(0).await && !fixture.declare_lost(1).await);
        let state = read_log_state(store, *log).await.unwrap();
        assert!(
            declare_server_lost(runtime, store, *log, state, "server-1@server-1").await.unwrap()
        );
        let expected = CloseError::AwaitingServers(vec!["server-1@server-2".to_owned()]);
        assert_eq!(fixture.close_log([Stopped, Stopped, Stopped]).await, Err(expected));
        fixture.close_log([Stopped, Stopped, Holds(Restarted, 0..4)]).await.unwrap();
        assert_eq!(fixture.count_replayed_batches().await, Some(4));
    });
}
