//! A volume that cannot checkpoint keeps its saved writes, and does not hold the shared log.

use std::time::Duration;

use bytes::Bytes;
use snapdisk_blockmap::object_cache::ObjectCacheConfig;
use snapdisk_format::{EntryNumber, LogId, VolumeId, keys};
use snapdisk_log::takeover::{read_log_state, reclaim_log};
use snapdisk_store::{PutCondition, StoreBackend};
use snapdisk_volume::volume::{Session, UpdateKind, VolumeError, Write, WriteData};

use crate::fixture::{
    Fixture, PLAIN, Server, VOLUME, read_block, read_range, run_test, save_block, try_write,
};

/// Covers a checkpoint, a renewal and a deletion of trimmed entries.
const CLEANUP_DURATION: Duration = Duration::from_secs(60);

impl Fixture {
    /// Also removes its copy, if it has one.
    async fn remove_object(&self, key: &str) -> Bytes {
        let bytes = self.objects.get(key, None).await.unwrap().bytes;
        self.objects.delete(&[key.to_owned(), keys::get_copy_key(key)]).await.unwrap();
        bytes
    }

    async fn restore_object(&self, key: &str, bytes: Bytes) {
        self.objects.put(key, bytes, PutCondition::IfAbsent).await.unwrap();
    }

    /// Takes the volume over on a server with empty caches.
    async fn take_over(&self, server: &Server) -> (Server, Session) {
        let server = self.replace_server(server).await;
        let session = server.open_session(VOLUME, PLAIN).await;
        (server, session)
    }

    async fn list_dependents(&self, log: LogId) -> Vec<VolumeId> {
        reclaim_log(&self.runtime, &self.store, log).await.unwrap()
    }
}

async fn commit_checkpoint(session: &Session) -> Result<(), VolumeError> {
    let edit = |_: &mut _| Ok::<_, ()>(());
    session.get_volume().update_manifest(UpdateKind::Checkpoint, edit).await.map(drop)
}

async fn read_blocks<const N: usize>(session: &Session, blocks: [u64; N]) -> Vec<u8> {
    futures::future::join_all(blocks.map(|block| read_block(session, block))).await
}

#[test]
fn damaged_map_holds_no_log_and_loses_no_write() {
    run_test(async |fixture| {
        let first = fixture.start_server("a").await;
        let session = first.open_session(VOLUME, PLAIN).await;
        save_block(&session, 0, 1).await;
        save_block(&session, 1, 2).await;
        commit_checkpoint(&session).await.unwrap();
        let root = session.get_volume().get_manifest().root.page.unwrap();
        let root_key = keys::get_object_key(root.object);
        let root_segment = fixture.remove_object(&root_key).await;
        save_block(&session, 2, 3).await;

        let (second, session) = fixture.take_over(&first).await;
        let zeros = Write { offset: 4096, data: WriteData::Zeros(4096), gateway_position: None };
        session.apply_write(zeros).await.unwrap();
        session.flush().await.unwrap();
        try_write(&session, 100 * 4096, 2 << 20, 4, None).await.unwrap();
        for value in [5, 6] {
            save_block(&session, 3, value).await;
            save_block(&session, value.into(), value).await;
            fixture.runtime.sleep(CLEANUP_DURATION).await;
            assert_eq!(fixture.list_log_entries(second.get_log()), [""; 0]);
        }
        assert_eq!(fixture.list_dependents(first.get_log()).await, []);
        assert!(matches!(commit_checkpoint(&session).await, Err(VolumeError::Object(_))));
        assert_eq!(read_blocks(&session, [1, 2, 3, 5, 6, 611]).await, [0, 3, 6, 5, 6, 4]);
        let object_count = fixture.objects.get_object_count();
        fixture.runtime.sleep(CLEANUP_DURATION * 10).await;
        assert_eq!(fixture.objects.get_object_count(), object_count);
        save_block(&session, 5, 7).await;

        let (third, session) = fixture.take_over(&second).await;
        assert_eq!(read_blocks(&session, [1, 2, 3, 5, 6, 611]).await, [0, 3, 6, 7, 6, 4]);
        assert!(matches!(read_range(&session, 0, 1).await, Err(VolumeError::Object(_))));
        fixture.runtime.sleep(CLEANUP_DURATION).await;
        assert_eq!(fixture.list_dependents(second.get_log()).await, []);

        fixture.restore_object(&root_key, root_segment).await;
        fixture.runtime.sleep(CLEANUP_DURATION).await;
        assert_eq!(session.get_volume().get_manifest().spill, None);
        let (_fourth, session) = fixture.take_over(&third).await;
        assert_eq!(read_blocks(&session, [0, 1, 2, 3, 5, 6, 611]).await, [1, 0, 3, 6, 7, 6, 4]);
    });
}

#[test]
fn damaged_block_in_a_closed_log_keeps_only_that_log() {
    [true, false].into_iter().for_each(check_damaged_block_in_closed_log);
}

fn check_damaged_block_in_closed_log(has_cache: bool) {
    run_test(async |mut fixture| {
        if !has_cache {
            fixture.storage_config.memory_cache_bytes = 0;
        }
        let first = fixture.start_server("a").await;
        save_block(&first.open_session(VOLUME, PLAIN).await, 0, 1).await;
        // A renewal lists the volume in the log state, since the fixture has no volume index.
        fixture.runtime.sleep(Duration::from_secs(1)).await;
        let (second, session) = fixture.take_over(&first).await;
        let key = keys::get_log_entry_key(first.get_log(), EntryNumber(0));
        let entry = fixture.remove_object(&key).await;
        save_block(&session, 1, 2).await;
        fixture.runtime.sleep(CLEANUP_DURATION).await;
        assert_eq!(fixture.list_log_entries(second.get_log()), [""; 0]);
        // The takeover's warm-up can cache the block before its entry is removed.
        match read_range(&session, 0, 1).await {
            Ok(data) => assert!(has_cache && data == [1][..], "{data:?}"),
            Err(error) => assert!(matches!(error, VolumeError::Object(_)), "{error}"),
        }
        assert_eq!(fixture.list_dependents(first.get_log()).await, [VOLUME]);

        fixture.restore_object(&key, entry).await;
        fixture.runtime.sleep(CLEANUP_DURATION).await;
        assert_eq!(fixture.list_dependents(first.get_log()).await, []);
        assert_eq!(read_blocks(&session, [0, 1]).await, [1, 2]);
    });
}

#[test]
fn damaged_entry_of_the_open_log_is_kept_until_its_repair() {
    run_test(async |mut fixture| {
        fixture.storage_config =
            ObjectCacheConfig { memory_cache_bytes: 0, ..fixture.storage_config };
        let first = fixture.start_server("a").await;
        let session = first.open_session(VOLUME, PLAIN).await;
        save_block(&session, 0, 1).await;
        save_block(&session, 1, 2).await;
        let key = keys::get_log_entry_key(first.get_log(), EntryNumber(0));
        let entry = fixture.remove_object(&key).await;
        fixture.restore_object(&key, vec![0; entry.len()].into()).await;
        fixture.runtime.sleep(CLEANUP_DURATION).await;
        let state = read_log_state(&fixture.store, first.get_log()).await.unwrap();
        assert_eq!(state.trim_point, EntryNumber(2));
        assert_eq!(fixture.list_log_entries(first.get_log()), [key.as_str()]);

        let (_second, session) = fixture.take_over(&first).await;
        fixture.runtime.sleep(CLEANUP_DURATION).await;
        assert_eq!(fixture.list_dependents(first.get_log()).await, [VOLUME]);
        assert!(matches!(read_range(&session, 0, 1).await, Err(VolumeError::Object(_))));
        fixture.remove_object(&key).await;
        fixture.restore_object(&key, entry).await;
        fixture.runtime.sleep(CLEANUP_DURATION).await;
        assert_eq!(fixture.list_dependents(first.get_log()).await, []);
        assert!(!fixture.list_log_entries(first.get_log()).contains(&key));
        assert_eq!(read_blocks(&session, [0, 1]).await, [1, 2]);
    });
}

#[test]
fn flush_that_needs_a_checkpoint_does_not_wait_for_its_retry() {
    run_test(async |mut fixture| {
        fixture.config.commit_mode = snapdisk_volume::CommitMode::CheckpointPerFlush;
        let first = fixture.start_server("a").await;
        let session = first.open_session(VOLUME, PLAIN).await;
        save_block(&session, 0, 1).await;
        let root = session.get_volume().get_manifest().root.page.unwrap();
        fixture.remove_object(&keys::get_object_key(root.object)).await;
        let (second, session) = fixture.take_over(&first).await;
        for value in 2..100 {
            let save =
                fixture.runtime.timeout(Duration::from_secs(1), save_block(&session, 1, value));
            save.await.expect("a flush has waited for the retry of the checkpoint");
        }
        let (_third, session) = fixture.take_over(&second).await;
        assert_eq!(read_block(&session, 1).await, 99);
    });
}
