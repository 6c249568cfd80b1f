use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use snapdisk_emulator::FaultConfig;
use snapdisk_format::catalog::IndexEntry;
use snapdisk_format::log::{LogPhase, encode_seal};
use snapdisk_format::{EntryNumber, VolumeId, keys};
use snapdisk_log::takeover::{read_log_state, reclaim_log, revoke_log};
use snapdisk_records::ObjectError;
use snapdisk_volume::AcquireError;
use snapdisk_volume::volume::{ReleaseKind, SessionKind, Volume, VolumeError};

use crate::fixture::{
    Fixture, LATENCY, PLAIN, Server, VOLUME, read_block, read_range, run_test, save_block,
    write_block,
};

#[test]
fn live_owner_is_not_replaced() {
    run_test(async |fixture| {
        let owner = fixture.start_server("a").await;
        let _session = owner.open_session(VOLUME, PLAIN).await;
        assert_eq!(fixture.close_log(owner.get_log()).await, LogPhase::Open);
        let error =
            fixture.start_server("b").await.engine.acquire_volume(VOLUME, None).await.unwrap_err();
        assert_eq!(error, AcquireError::OwnedBy(owner.engine.get_incarnation().clone()));
    });
}

#[test]
fn repeated_takeovers_replay_every_log_and_change_the_token() {
    run_test(async |fixture| {
        let mut server = fixture.start_server("a").await;
        for round in 0..3 {
            let session = server.open_session(VOLUME, PLAIN).await;
            // More entries than one index lists.
            for block in 0..50 {
                save_block(&session, round * 50 + block, block as u8 + 1).await;
            }
            let token = Some(session.get_volume().get_manifest().token);
            server = fixture.replace_server(&server).await;
            let volume = server.engine.acquire_volume(VOLUME, None).await.unwrap();
            assert_eq!(
                volume.open_session(SessionKind::Plain { token }).await.err(),
                Some(VolumeError::TokenMismatch)
            );
        }
        let session = server.open_session(VOLUME, PLAIN).await;
        for block in 0..150 {
            assert_eq!(read_block(&session, block).await, (block % 50) as u8 + 1);
        }
    });
}

#[test]
fn paused_owner_neither_reads_nor_commits_after_a_takeover() {
    run_test(async |fixture| {
        let old = fixture.start_server("a").await;
        let old_session = Arc::new(old.open_session(VOLUME, PLAIN).await);
        save_block(&old_session, 0, 1).await;
        write_block(&old_session, 1, 2).await;
        old.process.pause();
        assert_eq!(
            fixture.close_log(old.get_log()).await,
            LogPhase::Closed { end: EntryNumber(1) }
        );
        let new = fixture.start_server("b").await;
        save_block(&new.open_session(VOLUME, PLAIN).await, 0, 3).await;
        fixture.runtime.sleep(Duration::from_secs(60)).await;
        assert_eq!(
            reclaim_log(&fixture.runtime, &fixture.store, old.get_log()).await,
            Ok(Vec::new())
        );

        old.process.resume();
        let results = old
            .process
            .run_task(async move {
                futures::join!(read_range(&old_session, 0, 4096), old_session.flush())
            })
            .await;
        assert_eq!(results, Some((Err(VolumeError::Fenced), Err(VolumeError::Fenced))));
        let session = fixture.replace_server(&new).await.open_session(VOLUME, PLAIN).await;
        assert_eq!([read_block(&session, 0).await, read_block(&session, 1).await], [3, 0]);
    });
}

/// Closes the log of `server`, which keeps its lease and cannot reach the state of that log.
async fn replace_unaware_server(fixture: &Fixture, server: &Server) -> Server {
    let key_substring = keys::get_log_state_key(server.get_log());
    let faults = FaultConfig::with_latency(LATENCY);
    server.faults.set_config(FaultConfig { is_unavailable: true, key_substring, ..faults });
    server.process.pause_and_stop_clock();
    fixture.close_log(server.get_log()).await;
    fixture.start_server("successor").await
}

#[test]
fn replaced_owner_reports_no_damage_for_an_entry_that_its_successor_has_reclaimed() {
    run_test(async |mut fixture| {
        fixture.storage_config.memory_cache_bytes = 0;
        let first = fixture.start_server("first").await;
        save_block(&first.open_session(VOLUME, PLAIN).await, 0, 1).await;
        let old = fixture.replace_server(&first).await;
        let old_session = old.open_session(VOLUME, PLAIN).await;
        let new = replace_unaware_server(&fixture, &old).await;
        let _session = new.open_session(VOLUME, PLAIN).await;
        fixture.runtime.sleep(Duration::from_secs(60)).await;
        assert_eq!(
            reclaim_log(&fixture.runtime, &fixture.store, first.get_log()).await,
            Ok(Vec::new())
        );

        old.process.resume();
        let read = old.process.run_task(async move { read_range(&old_session, 0, 4096).await });
        let result = fixture.runtime.timeout(Duration::from_secs(10), read).await;
        assert!(matches!(result, Err(_) | Ok(Some(Err(VolumeError::Fenced)))), "{result:?}");
    });
}

/// A newer manifest can also follow a release whose answer was lost.
#[test]
fn replaced_owner_does_not_take_a_newer_manifest_for_the_result_of_its_release() {
    run_test(async |fixture| {
        let release_volume =
            async |volume: Volume| volume.release(ReleaseKind::Always, |_| Ok::<_, ()>(())).await;
        let old = fixture.start_server("old").await;
        let old_volume = old.engine.acquire_volume(VOLUME, None).await.unwrap();
        let new = replace_unaware_server(&fixture, &old).await;
        let new_volume = new.engine.acquire_volume(VOLUME, None).await.unwrap();
        assert_eq!(release_volume(new_volume).await, Ok(Ok(())));

        old.process.resume();
        let result =
            fixture.runtime.timeout(Duration::from_secs(10), release_volume(old_volume)).await;
        assert!(matches!(result, Err(_) | Ok(Err(VolumeError::Fenced))), "{result:?}");
    });
}

#[test]
fn revoked_owner_is_fenced() {
    run_test(async |fixture| {
        let server = fixture.start_server("a").await;
        let session = server.open_session(VOLUME, PLAIN).await;
        assert_eq!(
            revoke_log(&fixture.runtime, &fixture.store, server.get_log()).await.unwrap().phase,
            LogPhase::Revoked
        );
        assert_eq!(session.wait_until_ended().await, VolumeError::Fenced);
    });
}

#[test]
fn log_is_reclaimed_only_after_its_writes_are_copied() {
    run_test(async |fixture| {
        let old = fixture.start_server("a").await;
        save_block(&old.open_session(VOLUME, PLAIN).await, 0, 1).await;
        let new = fixture.replace_server(&old).await;
        let reclaim =
            async || reclaim_log(&fixture.runtime, &fixture.store, old.get_log()).await.unwrap();
        assert_eq!(reclaim().await, [VOLUME]);
        let session = new.open_session(VOLUME, PLAIN).await;
        assert_eq!(reclaim().await, [VOLUME]);
        fixture.runtime.sleep(Duration::from_secs(35)).await;
        assert_eq!(reclaim().await, []);
        assert_eq!(fixture.list_log_entries(old.get_log()).len(), 1, "only the seal remains");
        assert_eq!(read_block(&session, 0).await, 1);
    });
}

#[test]
fn lost_log_entry_is_an_error_and_not_a_shorter_log() {
    for lost_entry in [0, 3] {
        run_test(async |fixture| {
            let old = fixture.start_server("a").await;
            let session = old.open_session(VOLUME, PLAIN).await;
            for block in 0..5 {
                save_block(&session, block, 1).await;
            }
            let key = fixture.list_log_entries(old.get_log()).remove(lost_entry);
            fixture.store.delete(&[key.clone(), keys::get_copy_key(&key)]).await.unwrap();
            let error = fixture
                .replace_server(&old)
                .await
                .engine
                .acquire_volume(VOLUME, None)
                .await
                .unwrap_err();
            assert_eq!(error, AcquireError::Object(ObjectError::Missing { key }));
        });
    }
}

#[test]
fn lost_log_entry_does_not_block_a_volume_whose_writes_continue_after_it() {
    run_test(async |fixture| {
        let [continued, interrupted, idle] = [VOLUME, VolumeId(2), VolumeId(3)];
        fixture.create_volume(interrupted).await;
        fixture.create_volume(idle).await;
        let old = fixture.start_server("a").await;
        let writes = [continued, idle, interrupted, continued, interrupted];
        for (block, volume) in (0..).zip(writes) {
            save_block(&old.open_session(volume, PLAIN).await, block, 1).await;
        }
        let key = fixture.list_log_entries(old.get_log()).remove(2);
        fixture.store.delete(&[key.clone(), keys::get_copy_key(&key)]).await.unwrap();

        let new = fixture.replace_server(&old).await;
        let session = new.open_session(continued, PLAIN).await;
        assert_eq!([read_block(&session, 0).await, read_block(&session, 3).await], [1, 1]);
        assert_eq!(read_block(&new.open_session(idle, PLAIN).await, 1).await, 1);
        let error = new.engine.acquire_volume(interrupted, None).await.unwrap_err();
        assert_eq!(error, AcquireError::Object(ObjectError::Missing { key }));
    });
}

#[test]
fn damaged_log_is_kept_for_a_volume_that_its_state_does_not_list() {
    run_test(async |fixture| {
        let index_key = IndexEntry { name: "volume".to_owned(), volume: VOLUME }.get_key();
        fixture.store.create_immutable(&index_key, Bytes::new()).await.unwrap();
        let old = fixture.start_server("a").await;
        save_block(&old.open_session(VOLUME, PLAIN).await, 0, 1).await;
        fixture.replace_server(&old).await;
        assert_eq!(read_log_state(&fixture.store, old.get_log()).await.unwrap().volumes, []);
        let key = fixture.list_log_entries(old.get_log()).remove(0);
        fixture.store.delete(&[keys::get_copy_key(&key), key]).await.unwrap();
        let dependents = reclaim_log(&fixture.runtime, &fixture.store, old.get_log()).await;
        assert_eq!(dependents, Ok(vec![VOLUME]));
    });
}

/// To the sealer, a seal with a flipped bit differs from its own bytes, as an entry does.
#[test]
fn log_ends_at_a_seal_that_is_read_back_damaged() {
    run_test(async |fixture| {
        let old = fixture.start_server("a").await;
        save_block(&old.open_session(VOLUME, PLAIN).await, 0, 1).await;
        old.process.crash();
        let key = keys::get_log_entry_key(old.get_log(), EntryNumber(1));
        let mut seal = encode_seal(&key).to_vec();
        seal[0] ^= 1;
        fixture.store.create_immutable(&key, seal.into()).await.unwrap();
        assert_eq!(
            fixture.close_log(old.get_log()).await,
            LogPhase::Closed { end: EntryNumber(1) }
        );
    });
}
