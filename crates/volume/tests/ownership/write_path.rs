use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use snapdisk_blockmap::object_cache::ObjectCacheConfig;
use snapdisk_format::keys::parse_object_key;
use snapdisk_format::{ObjectId, VolumeId};
use snapdisk_volume::CommitMode;
use snapdisk_volume::volume::{ReleaseKind, UpdateKind, VolumeError, Write, WriteData};

use crate::fixture::{
    LATENCY, PLAIN, VOLUME, read_block, read_range, run_test, save_block, try_write, write_block,
};

#[test]
fn flushes_of_many_volumes_share_one_round_trip() {
    run_test(async |fixture| {
        let server = fixture.start_server("a").await;
        let mut sessions = Vec::new();
        for id in (2..42).map(VolumeId) {
            fixture.create_volume(id).await;
            sessions.push(server.open_session(id, PLAIN).await);
        }
        let start = fixture.runtime.now();
        join_all(sessions.iter().map(|session| save_block(session, 0, 1))).await;
        assert!(fixture.runtime.now() - start < LATENCY * 2);
        assert_eq!(server.engine.get_statistics().log_entry_count, 1);
    });
}

#[test]
fn checkpoint_per_flush_saves_writes_without_the_log() {
    run_test(async |mut fixture| {
        fixture.config.commit_mode = CommitMode::CheckpointPerFlush;
        let server = fixture.start_server("a").await;
        save_block(&server.open_session(VOLUME, PLAIN).await, 5, 9).await;
        assert!(fixture.list_log_entries(server.get_log()).is_empty());
        let session = fixture.replace_server(&server).await.open_session(VOLUME, PLAIN).await;
        assert_eq!(read_block(&session, 5).await, 9);
    });
}

#[test]
fn query_of_data_ranges_yields_between_steps() {
    run_test(async |fixture| {
        let server = fixture.start_server("a").await;
        let session = server.open_session(VOLUME, PLAIN).await;
        try_write(&session, 0, 12 << 20, 7, None).await.unwrap();
        save_block(&session, 4000, 1).await;
        let mut query = std::pin::pin!(session.get_data_ranges(512, 16 << 20));
        assert!(futures::poll!(&mut query).is_pending());
        assert_eq!(
            query.await.unwrap().confirm().await.unwrap(),
            [512..12 << 20, 4000 << 12..4001 << 12]
        );
    });
}

#[test]
fn large_batch_is_a_segment_above_the_limit_or_without_a_flush() {
    run_test(async |fixture| {
        let server = fixture.start_server("a").await;
        let session = server.open_session(VOLUME, PLAIN).await;
        for (size_mib, is_flushed, is_segment) in
            [(4, true, false), (6, true, true), (4, false, true)]
        {
            let earlier_bytes = server.engine.get_statistics().bulk_bytes;
            try_write(&session, 0, size_mib << 20, 7, None).await.unwrap();
            if is_flushed {
                session.flush().await.unwrap();
            }
            fixture.runtime.sleep(Duration::from_secs(1)).await;
            let has_segment = server.engine.get_statistics().bulk_bytes > earlier_bytes;
            assert_eq!(has_segment, is_segment, "{size_mib} MiB, is_flushed {is_flushed}");
        }
    });
}

#[test]
fn bulk_write_is_uploaded_once() {
    run_test(async |fixture| {
        let server = fixture.start_server("a").await;
        let session = server.open_session(VOLUME, PLAIN).await;
        try_write(&session, 0, 6 << 20, 7, None).await.unwrap();
        session.flush().await.unwrap();
        let statistics = server.engine.get_statistics();
        assert!(statistics.log_bytes < statistics.bulk_bytes / 4, "{statistics:?}");
        let Ok(()) = session
            .get_volume()
            .update_manifest(UpdateKind::Checkpoint, |_| Ok::<_, Infallible>(()))
            .await
            .unwrap();
        assert!(fixture.objects.get_stored_bytes() < statistics.bulk_bytes * 3 / 2);
        let session = fixture.replace_server(&server).await.open_session(VOLUME, PLAIN).await;
        assert_eq!(read_range(&session, 0, 6 << 20).await.unwrap(), vec![7; 6 << 20]);
    });
}

#[test]
fn concurrent_partial_writes_to_an_uncached_block_are_all_kept() {
    run_test(async |fixture| {
        let server = fixture.start_server("a").await;
        save_block(&server.open_session(VOLUME, PLAIN).await, 0, 255).await;
        let session =
            Arc::new(fixture.replace_server(&server).await.open_session(VOLUME, PLAIN).await);
        let writes = (0..7).map(|index| {
            let session = session.clone();
            fixture.runtime.spawn(async move {
                try_write(&session, u64::from(index) * 512, 512, index, None).await.unwrap()
            })
        });
        join_all(writes).await;
        let expected: Vec<u8> =
            [0, 1, 2, 3, 4, 5, 6, 255].iter().flat_map(|&value| [value; 512]).collect();
        assert_eq!(read_range(&session, 0, 4096).await.unwrap(), expected);
    });
}

#[test]
fn unaligned_zeros_keep_their_neighbours_and_unmap_whole_blocks() {
    run_test(async |fixture| {
        let session = fixture.start_server("a").await.open_session(VOLUME, PLAIN).await;
        try_write(&session, 0, 3 * 4096, 1, None).await.unwrap();
        let write = Write { offset: 100, data: WriteData::Zeros(2 * 4096), gateway_position: None };
        session.apply_write(write).await.unwrap();
        let expected = [vec![1; 100], vec![0; 2 * 4096], vec![1; 4096 - 100]].concat();
        assert_eq!(read_range(&session, 0, 3 * 4096).await.unwrap(), expected);
        assert_eq!(
            session.get_data_ranges(10, 1 << 20).await.unwrap().confirm().await.unwrap(),
            [10..4096, 8192..12288]
        );
    });
}

#[test]
fn store_outage_fills_only_the_write_buffer_and_ends_without_a_restart() {
    run_test(async |mut fixture| {
        fixture.config.write_buffer_bytes = 1 << 20;
        let server = fixture.start_server("a").await;
        let session = Arc::new(server.open_session(VOLUME, PLAIN).await);
        server.set_store_unavailable(true);
        let writer_session = session.clone();
        let writer = fixture.runtime.spawn(async move {
            for block in 0..1000 {
                write_block(&writer_session, block, 3).await;
            }
            writer_session.flush().await
        });
        fixture.runtime.sleep(Duration::from_secs(60)).await;
        let statistics = server.engine.get_statistics();
        assert!(
            (1..=1 << 20).contains(&statistics.write_buffer_used_bytes) && !statistics.has_lease,
            "{statistics:?}"
        );
        server.set_store_unavailable(false);
        writer.await.unwrap();
        assert_eq!(read_block(&session, 999).await, 3);
        assert_eq!(server.engine.get_statistics().write_buffer_used_bytes, 0);
    });
}

#[test]
fn background_checkpoint_empties_the_log() {
    run_test(async |fixture| {
        let server = fixture.start_server("a").await;
        write_block(&server.open_session(VOLUME, PLAIN).await, 1, 4).await;
        fixture.runtime.sleep(Duration::from_secs(1)).await;
        assert_eq!(fixture.list_log_entries(server.get_log()).len(), 1);
        fixture.runtime.sleep(Duration::from_secs(45)).await;
        assert!(fixture.list_log_entries(server.get_log()).is_empty());
        let session = fixture.replace_server(&server).await.open_session(VOLUME, PLAIN).await;
        assert_eq!(read_block(&session, 1).await, 4);
    });
}

#[test]
fn release_keeps_unflushed_writes_and_the_token() {
    run_test(async |fixture| {
        let session = fixture.start_server("a").await.open_session(VOLUME, PLAIN).await;
        let volume = session.get_volume();
        let token = volume.get_manifest().token;
        write_block(&session, 2, 8).await;
        let keep_manifest = |_: &mut _| Ok::<_, Infallible>(());
        assert_eq!(
            volume.release(ReleaseKind::IfUnused, keep_manifest).await,
            Err(VolumeError::InUse)
        );
        assert_eq!(
            volume.release(ReleaseKind::Always, |_| Err::<(), _>("refused")).await,
            Ok(Err("refused"))
        );
        write_block(&session, 3, 9).await;
        assert_eq!(volume.release(ReleaseKind::Always, keep_manifest).await, Ok(Ok(())));
        assert_eq!(read_range(&session, 0, 1).await, Err(VolumeError::Released));
        let session = fixture.start_server("b").await.open_session(VOLUME, PLAIN).await;
        assert_eq!(session.get_volume().get_manifest().token, token);
        assert_eq!([read_block(&session, 2).await, read_block(&session, 3).await], [8, 9]);
    });
}

#[test]
fn sparse_writer_checkpoints_before_a_busy_one_evicts_its_log_entries() {
    run_test(async |fixture| {
        let server = fixture.start_server("a").await;
        fixture.create_volume(VolumeId(2)).await;
        let sparse = server.open_session(VOLUME, PLAIN).await;
        let busy = server.open_session(VolumeId(2), PLAIN).await;
        // The delay of the first checkpoint is random, and that of the second is the interval.
        save_block(&sparse, 0, 1).await;
        fixture.runtime.sleep(fixture.config.checkpoint_interval + Duration::from_secs(1)).await;
        let sequence = try_write(&sparse, 0, 4096, 2, None).await.unwrap();
        sparse.flush().await.unwrap();

        let random_words = (0..64 << 10).map(|_| fixture.runtime.random_u64());
        let payload: Bytes = random_words.flat_map(u64::to_le_bytes).collect();
        let log_cache_bytes = ObjectCacheConfig::default().memory_cache_bytes * 3 / 16;
        while server.engine.get_statistics().log_bytes < log_cache_bytes {
            let permit = busy.reserve_buffer(payload.len() as u32).await.unwrap();
            let data = WriteData::Bytes(payload.clone(), permit);
            let write = Write { offset: 0, data, gateway_position: None };
            busy.apply_write(write).await.unwrap();
            busy.flush().await.unwrap();
        }
        assert_eq!(sparse.get_volume().get_manifest().covered_sequence, sequence);
    });
}

/// A deletion has no effect if another request with its identifier was committed just before it.
#[test]
fn discarding_release_whose_edit_deletes_nothing_keeps_the_volume() {
    run_test(async |fixture| {
        let server = fixture.start_server("a").await;
        let session = server.open_session(VOLUME, PLAIN).await;
        write_block(&session, 0, 1).await;
        let release =
            session.get_volume().release(ReleaseKind::Discard, |_| Ok::<_, Infallible>(()));
        assert_eq!(release.await, Ok(Ok(())));
        assert_eq!(read_block(&session, 0).await, 1);
    });
}

#[test]
fn volumes_that_fill_the_log_cache_together_checkpoint_at_different_times() {
    run_test(async |mut fixture| {
        const VOLUME_COUNT: u64 = 32;
        fixture.config.checkpoint_interval = Duration::from_secs(1_000_000);
        fixture.storage_config.is_compression_enabled = false;
        let server = fixture.start_server("a").await;
        let mut sessions = Vec::new();
        for id in (2..2 + VOLUME_COUNT).map(VolumeId) {
            fixture.create_volume(id).await;
            sessions.push(server.open_session(id, PLAIN).await);
        }
        // The log cache holds 48 MiB, so the rounds fill it twice.
        let mut largest_burst = 0;
        for _ in 0..192 {
            let earlier_count = server.engine.get_statistics().checkpoint_count;
            let commits = sessions.iter().map(async |session| {
                try_write(session, 0, 16 << 10, 1, None).await.unwrap();
                session.flush().await.unwrap();
            });
            futures::future::join_all(commits).await;
            fixture.runtime.sleep(Duration::from_secs(1)).await;
            let count = server.engine.get_statistics().checkpoint_count - earlier_count;
            largest_burst = largest_burst.max(count);
        }
        assert!(server.engine.get_statistics().checkpoint_count >= 2 * VOLUME_COUNT);
        assert!(largest_burst <= VOLUME_COUNT / 4, "{largest_burst} checkpoints in one round");
    });
}

#[test]
fn writer_that_fills_the_write_buffer_uploads_large_segments() {
    run_test(async |mut fixture| {
        const WRITE_BYTES: u64 = 32 << 10;
        const WRITE_COUNT: u64 = 2000;
        fixture.config.max_inline_batch_bytes = WRITE_BYTES;
        fixture.config.bulk_batch_bytes = 8 * WRITE_BYTES;
        fixture.config.write_buffer_bytes = 64 * WRITE_BYTES;
        let session = fixture.start_server("a").await.open_session(VOLUME, PLAIN).await;
        let start = fixture.runtime.now();
        for index in 0..WRITE_COUNT {
            try_write(&session, index * WRITE_BYTES, WRITE_BYTES as usize, 1, None).await.unwrap();
        }
        session.flush().await.unwrap();
        // The buffer admits 47 writes for each round trip.
        let duration = fixture.runtime.now() - start;
        let is_segment = |key: &str| matches!(parse_object_key(key), Some(ObjectId::Segment(_)));
        let objects = fixture.objects.list_objects("");
        let segment_count = objects.iter().filter(|object| is_segment(&object.key)).count() as u64;
        assert!(
            segment_count < WRITE_COUNT / 6 && duration < LATENCY * WRITE_COUNT as u32 / 36,
            "{segment_count} segments in {duration:?}"
        );
    });
}
