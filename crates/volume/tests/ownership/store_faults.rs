//! Rejected requests, falsely empty listings, and the listings of a versioned bucket.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use snapdisk_catalog::list_complete_index;
use snapdisk_emulator::FaultConfig;
use snapdisk_format::catalog::IndexEntry;
use snapdisk_format::{EntryNumber, VolumeId, keys};
use snapdisk_log::takeover::collect_log;
use snapdisk_store::{Operation, Store, StoreConfig};

use crate::fixture::{Fixture, LATENCY, PLAIN, Server, VOLUME, read_block, run_test, save_block};

/// Runs `future`, with `faults` during its first 20 s.
async fn run_with_faults<T>(
    fixture: &Fixture,
    server: &Server,
    faults: FaultConfig,
    future: impl Future<Output = T>,
) -> T {
    server.faults.set_config(FaultConfig { latency: LATENCY, ..faults });
    let end_faults = async {
        fixture.runtime.sleep(Duration::from_secs(20)).await;
        server.faults.set_config(FaultConfig::with_latency(LATENCY));
    };
    join(future, end_faults).await.0
}

fn empty_all_listings() -> FaultConfig {
    FaultConfig { empty_listing_probability: 1.0, ..FaultConfig::default() }
}

#[test]
fn rejected_read_stalls_until_the_store_accepts_it() {
    run_test(async |fixture| {
        let old = fixture.start_server("a").await;
        save_block(&old.open_session(VOLUME, PLAIN).await, 0, 1).await;
        let new = fixture.replace_server(&old).await;
        let session = new.open_session(VOLUME, PLAIN).await;
        let operations = vec![Operation::Get];
        let faults = FaultConfig { rejection_probability: 1.0, operations, ..Default::default() };
        assert_eq!(run_with_faults(&fixture, &new, faults, read_block(&session, 0)).await, 1);
    });
}

#[test]
fn empty_listing_is_not_taken_for_a_damaged_log() {
    run_test(async |fixture| {
        let old = fixture.start_server("a").await;
        save_block(&old.open_session(VOLUME, PLAIN).await, 0, 1).await;
        let new = fixture.replace_server(&old).await;
        let takeover = new.open_session(VOLUME, PLAIN);
        let session = run_with_faults(&fixture, &new, empty_all_listings(), takeover).await;
        assert_eq!(read_block(&session, 0).await, 1);
    });
}

#[test]
fn empty_listing_hides_no_volume_from_the_complete_index() {
    run_test(async |fixture| {
        let entry = IndexEntry { name: "volume".to_owned(), volume: VOLUME };
        fixture.store.create_immutable(&entry.get_key(), Bytes::new()).await.unwrap();
        let server = fixture.start_server("a").await;
        let store =
            Store::new(fixture.runtime.clone(), server.faults.clone(), StoreConfig::default());
        let listing = list_complete_index(&store);
        let entries = run_with_faults(&fixture, &server, empty_all_listings(), listing).await;
        assert_eq!(entries, Ok(vec![entry]));
    });
}

/// A late duplicate shows which part of the log each cleanup lists.
#[test]
fn cleanup_lists_only_recent_entries_and_collection_all() {
    run_test(async |fixture| {
        let server = fixture.start_server("a").await;
        let (session, log) = (server.open_session(VOLUME, PLAIN).await, server.get_log());
        let write_and_trim = async |entry_count| {
            for _ in 0..entry_count {
                save_block(&session, 0, 1).await;
            }
            fixture.runtime.sleep(Duration::from_secs(90)).await;
        };
        write_and_trim(1200).await;
        let duplicates =
            [0, 1100].map(EntryNumber).map(|number| keys::get_log_entry_key(log, number));
        for key in &duplicates {
            fixture.store.create_immutable(key, Bytes::from_static(b"late")).await.unwrap();
        }
        write_and_trim(1).await;
        assert_eq!(fixture.list_log_entries(log), duplicates[..1]);
        collect_log(&fixture.runtime, &fixture.store, log).await.unwrap();
        assert_eq!(fixture.list_log_entries(log), [""; 0]);
    });
}

#[test]
fn hung_manifest_writes_do_not_stop_the_checkpoints_of_other_volumes() {
    run_test(async |fixture| {
        let server = fixture.start_server("a").await;
        let mut hung_sessions = Vec::new();
        for id in (0..16).map(|index| VolumeId(index << 8 | 0xff)) {
            fixture.create_volume(id).await;
            hung_sessions.push(server.open_session(id, PLAIN).await);
        }
        server.faults.set_config(FaultConfig {
            hang_probability: 1.0,
            key_substring: "ff/manifest".to_owned(),
            ..FaultConfig::with_latency(LATENCY)
        });
        for session in &hung_sessions {
            save_block(session, 0, 1).await;
        }
        fixture.runtime.sleep(fixture.config.checkpoint_interval).await;
        let session = server.open_session(VOLUME, PLAIN).await;
        save_block(&session, 0, 1).await;
        fixture.runtime.sleep(fixture.config.checkpoint_interval * 2).await;
        assert_eq!(hung_sessions[0].get_volume().get_manifest().root.mapped_block_count, 0);
        assert_eq!(session.get_volume().get_manifest().root.mapped_block_count, 1);
    });
}
