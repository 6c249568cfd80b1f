//! Waits for a log entry on a server whose log is always busy.

use std::time::Duration;

use snapdisk_emulator::FaultConfig;
use snapdisk_format::VolumeId;
use snapdisk_volume::volume::Session;

use crate::fixture::{Fixture, LATENCY, PLAIN, VOLUME, run_test, save_block, try_write};

/// Returns the longest duration of 20 calls of `commit`, which start at different phases.
async fn measure_longest_commit(fixture: &Fixture, commit: impl AsyncFn(&Session)) -> Duration {
    let (runtime, server) = (&fixture.runtime, fixture.start_server("a").await);
    for id in (2..22).map(VolumeId) {
        fixture.create_volume(id).await;
        let (session, runtime) = (server.open_session(id, PLAIN).await, runtime.clone());
        fixture.runtime.spawn_detached(async move {
            loop {
                runtime.sleep(LATENCY / 4 + runtime.random_duration(LATENCY / 2)).await;
                save_block(&session, 0, 1).await;
            }
        });
    }
    let session = server.open_session(VOLUME, PLAIN).await;
    let mut longest = Duration::ZERO;
    for index in 0..20 {
        runtime.sleep(Duration::from_millis(1000 + index)).await;
        let start = runtime.now();
        commit(&session).await;
        longest = longest.max(runtime.now() - start);
    }
    longest
}

#[test]
fn flush_and_commit_record_share_one_wait() {
    run_test(async |fixture| {
        let commit = async |session: &Session| {
            save_block(session, 0, 1).await;
            save_block(session, 1, 1).await;
        };
        let wait = measure_longest_commit(&fixture, commit).await - LATENCY * 2;
        assert!(wait < fixture.config.log_entry_interval * 11 / 10, "{wait:?}");
    });
}

#[test]
fn flush_that_waited_for_a_segment_gets_its_entry_at_once() {
    run_test(async |fixture| {
        let commit = async |session: &Session| {
            try_write(session, 0, 6 << 20, 7, None).await.unwrap();
            session.flush().await.unwrap();
        };
        let wait = measure_longest_commit(&fixture, commit).await - LATENCY * 2;
        assert!(wait < fixture.config.log_entry_interval / 10, "{wait:?}");
    });
}

#[test]
fn only_the_start_of_a_burst_has_small_segments() {
    run_test(async |mut fixture| {
        fixture.config.large_commit_bytes = 0;
        let server = fixture.start_server("a").await;
        let session = server.open_session(VOLUME, PLAIN).await;
        let count_objects = || fixture.objects.list_objects("volumes/").len();
        for (mebibyte_count, expected_segment_count) in [(8, 4), (62, 19), (8, 4)] {
            let object_count = count_objects();
            for index in 0..mebibyte_count {
                try_write(&session, index << 20, 1 << 20, 7, None).await.unwrap();
            }
            session.flush().await.unwrap();
            assert_eq!(count_objects() - object_count, expected_segment_count);
        }
    });
}

#[test]
fn entries_in_flight_are_limited_in_bytes() {
    run_test(async |mut fixture| {
        (fixture.config.max_log_entries_in_flight, fixture.config.log_entry_bytes) = (8, 64 << 10);
        fixture.storage_config.is_compression_enabled = false;
        let (runtime, server) = (&fixture.runtime, fixture.start_server("a").await);
        let mut sessions = Vec::new();
        for id in (2..10).map(VolumeId) {
            fixture.create_volume(id).await;
            sessions.push(server.open_session(id, PLAIN).await);
        }
        let latency = Duration::from_millis(400);
        server.faults.set_config(FaultConfig::with_latency(latency));
        let commit = async |session: &Session| {
            try_write(session, 0, 256 << 10, 7, None).await.unwrap();
            session.flush().await.unwrap();
            runtime.now()
        };
        let first_reply_limit = runtime.now() + latency * 7 / 4;
        let reply_times = futures::future::join_all(sessions.iter().map(commit)).await;
        assert_eq!(reply_times.iter().filter(|&&time| time < first_reply_limit).count(), 2);
    });
}
