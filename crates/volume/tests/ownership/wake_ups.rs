//! Changes of state that must wake a background task. Its timer would otherwise hide the omission.

use std::time::Duration;

use bytes::Bytes;
use snapdisk_format::{AttachmentId, VolumeId};
use snapdisk_volume::volume::{SessionKind, Write, WriteData};

use crate::fixture::{LATENCY, PLAIN, VOLUME, run_test, save_block, try_write, write_block};

#[test]
fn logged_bytes_start_a_checkpoint_before_writes_stall() {
    run_test(async |mut fixture| {
        fixture.config.checkpoint_logged_bytes = 16 << 10;
        fixture.config.dirty_block_budget = 64;
        let session = fixture.start_server("a").await.open_session(VOLUME, PLAIN).await;
        for block in 0..200 {
            let commit = fixture.runtime.timeout(LATENCY * 2, save_block(&session, block, 1));
            assert!(commit.await.is_ok(), "the commit of block {block} has stalled");
        }
    });
}

#[test]
fn attachment_does_not_expire_during_the_replay_of_its_gateway() {
    run_test(async |fixture| {
        let server = fixture.start_server("a").await;
        let volume = server.engine.acquire_volume(VOLUME, None).await.unwrap();
        let (attachment, token) = (AttachmentId(1), volume.get_manifest().token);
        volume.attach(attachment, "host".into(), None, token, false).await.unwrap();
        fixture.runtime.sleep(fixture.config.attachment_timeout - Duration::from_secs(1)).await;
        let _session = volume.open_session(SessionKind::Gateway { attachment }).await.unwrap();
        fixture.runtime.sleep(Duration::from_secs(5)).await;
        assert!(volume.get_manifest().attachment.is_some());
    });
}

#[test]
fn full_buffer_starts_the_write_back_of_other_volumes() {
    run_test(async |mut fixture| {
        fixture.config.write_buffer_bytes = 64 << 10;
        let server = fixture.start_server("a").await;
        fixture.create_volume(VolumeId(2)).await;
        let holder = server.open_session(VOLUME, PLAIN).await;
        let waiter = server.open_session(VolumeId(2), PLAIN).await;
        try_write(&holder, 0, 64 << 10, 1, None).await.unwrap();
        fixture.runtime.sleep(LATENCY).await;
        fixture.runtime.timeout(LATENCY * 2, write_block(&waiter, 0, 1)).await.unwrap();
    });
}

#[test]
fn full_buffer_starts_the_write_back_of_a_write_that_was_still_arriving() {
    run_test(async |mut fixture| {
        fixture.config.write_buffer_bytes = 64 << 10;
        let session = fixture.start_server("a").await.open_session(VOLUME, PLAIN).await;
        let permit = session.reserve_buffer(64 << 10).await.unwrap();
        let apply_late = async {
            fixture.runtime.sleep(LATENCY).await;
            let data = WriteData::Bytes(Bytes::from(vec![1; 64 << 10]), permit);
            let write = Write { offset: 0, data, gateway_position: None };
            session.apply_write(write).await.unwrap();
        };
        let wait = fixture.runtime.timeout(LATENCY * 3, write_block(&session, 0, 2));
        futures::join!(apply_late, wait).1.unwrap();
    });
}
