use std::convert::Infallible;
use std::time::Duration;

use snapdisk_format::AttachmentId;
use snapdisk_format::manifest::WriteHash;
use snapdisk_volume::volume::{
    DetachKind, GatewayProgress, Session, SessionKind, UpdateKind, VolumeError,
};

use crate::fixture::{PLAIN, Server, VOLUME, read_block, run_test, try_write, write_block};

const ATTACHMENT: AttachmentId = AttachmentId(5);
const GATEWAY: SessionKind = SessionKind::Gateway { attachment: ATTACHMENT };

async fn attach(server: &Server) -> Result<Session, VolumeError> {
    let volume = server.engine.acquire_volume(VOLUME, None).await.unwrap();
    volume.attach(ATTACHMENT, "host".to_owned(), None, volume.get_manifest().token, false).await?;
    volume.open_session(GATEWAY).await
}

/// [`try_write`] uses a write's number as its hash.
fn create_progress(applied: u64, durable: u64) -> GatewayProgress {
    GatewayProgress { applied, durable, applied_hash: Some(WriteHash(applied)) }
}

#[test]
fn new_link_ends_the_reads_writes_and_detach_of_the_earlier_one() {
    run_test(async |fixture| {
        let earlier = attach(&fixture.start_server("a").await).await.unwrap();
        let later = earlier.get_volume().open_session(GATEWAY).await.unwrap();
        let expected = Some(VolumeError::LinkReplaced);
        assert_eq!(try_write(&earlier, 0, 4096, 1, Some(1)).await.err(), expected);
        try_write(&later, 0, 4096, 2, Some(1)).await.unwrap();
        assert_eq!(earlier.read(0, 4096).await.err(), expected);
        assert_eq!(earlier.detach_gateway(ATTACHMENT).await.err(), expected);
        assert_eq!(read_block(&later, 0).await, 2);
        later.detach_gateway(ATTACHMENT).await.unwrap();
    });
}

#[test]
fn attach_with_the_identifier_of_an_ended_attachment_changes_the_content_token() {
    run_test(async |fixture| {
        let server = fixture.start_server("a").await;
        let volume = attach(&server).await.unwrap().get_volume().clone();
        volume.detach(DetachKind::Forced(ATTACHMENT)).await.unwrap();
        let content_token = volume.get_manifest().get_content_token();
        attach(&server).await.unwrap();
        assert_ne!(volume.get_manifest().get_content_token(), content_token);
    });
}

#[test]
fn attach_with_the_identifier_of_an_earlier_attachment_repeats_no_content_token() {
    run_test(async |fixture| {
        let server = fixture.start_server("a").await;
        let volume = attach(&server).await.unwrap().get_volume().clone();
        volume.detach(DetachKind::Forced(ATTACHMENT)).await.unwrap();
        let content_token = volume.get_manifest().get_content_token();
        let (attachment, token) = (AttachmentId(6), volume.get_manifest().token);
        volume.attach(attachment, "other".to_owned(), None, token, false).await.unwrap();
        let session = volume.open_session(SessionKind::Gateway { attachment }).await.unwrap();
        session.detach_gateway(attachment).await.unwrap();
        attach(&server).await.unwrap();
        let is_repeated = volume.get_manifest().get_content_token() == content_token;
        assert!(!is_repeated, "the content token has returned");
    });
}

#[test]
fn manifest_keeps_the_hash_of_the_last_write() {
    run_test(async |fixture| {
        let server = fixture.start_server("a").await;
        let session = attach(&server).await.unwrap();
        try_write(&session, 0, 4096, 1, Some(1)).await.unwrap();
        let edit = |_: &mut _| Ok::<_, Infallible>(());
        session.get_volume().update_manifest(UpdateKind::Checkpoint, edit).await.unwrap().unwrap();
        let session = fixture.replace_server(&server).await.open_session(VOLUME, GATEWAY).await;
        assert_eq!(session.get_gateway_progress(), create_progress(1, 1));
    });
}

#[test]
fn gateway_writes_are_applied_once_and_in_order() {
    run_test(async |fixture| {
        let session = attach(&fixture.start_server("a").await).await.unwrap();
        for (value, number) in [(1, 1), (2, 2)] {
            try_write(&session, 0, 4096, value, Some(number)).await.unwrap();
        }
        for received in [Some(1), Some(2), Some(4)] {
            let error = try_write(&session, 0, 4096, 4, received).await.unwrap_err();
            assert_eq!(error, VolumeError::WriteNumberGap { expected: 3, received });
        }
        assert_eq!(read_block(&session, 0).await, 2);
        assert_eq!(session.get_gateway_progress(), create_progress(2, 0));
    });
}

#[test]
fn snapshot_is_refused_until_the_gateway_has_replayed() {
    run_test(async |fixture| {
        let server = fixture.start_server("a").await;
        let session = attach(&server).await.unwrap();
        try_write(&session, 0, 4096, 1, Some(1)).await.unwrap();
        session.flush().await.unwrap();
        try_write(&session, 0, 4096, 2, Some(2)).await.unwrap();
        let session = fixture.replace_server(&server).await.open_session(VOLUME, GATEWAY).await;
        assert_eq!(session.get_gateway_progress(), create_progress(1, 1));
        let checkpoint = async || {
            session
                .get_volume()
                .update_manifest(UpdateKind::Checkpoint, |_| Ok::<_, Infallible>(()))
                .await
        };
        assert_eq!(checkpoint().await, Err(VolumeError::ReplayPending));
        try_write(&session, 0, 4096, 2, Some(2)).await.unwrap();
        session.finish_replay();
        assert_eq!(checkpoint().await, Ok(Ok(())));
        assert_eq!(session.get_gateway_progress(), create_progress(2, 2));
    });
}

#[test]
fn attachment_excludes_plain_writers() {
    run_test(async |fixture| {
        let server = fixture.start_server("a").await;
        let writer = server.open_session(VOLUME, PLAIN).await;
        write_block(&writer, 0, 1).await;
        assert_eq!(attach(&server).await.err(), Some(VolumeError::InUse));
        drop(writer);
        let _gateway = attach(&server).await.unwrap();
        let reader = server.open_session(VOLUME, PLAIN).await;
        assert_eq!(
            try_write(&reader, 0, 1, 2, None).await,
            Err(VolumeError::Attached { holder: "host".to_owned() })
        );
        assert_eq!(read_block(&reader, 0).await, 1);
    });
}

#[test]
fn delayed_attach_does_not_revive_an_ended_attachment() {
    run_test(async |fixture| {
        let server = fixture.start_server("a").await;
        let volume = server.engine.acquire_volume(VOLUME, None).await.unwrap();
        let token = volume.get_manifest().token;
        let session = attach(&server).await.unwrap();
        volume.detach(DetachKind::Forced(ATTACHMENT)).await.unwrap();
        assert_eq!(
            volume.attach(ATTACHMENT, "host".to_owned(), None, token, true).await,
            Err(VolumeError::TokenMismatch)
        );
        assert_eq!(try_write(&session, 0, 1, 1, Some(1)).await, Err(VolumeError::AttachmentEnded));
    });
}

#[test]
fn attachment_expires_only_under_the_lease() {
    run_test(async |mut fixture| {
        fixture.config.attachment_timeout = Duration::from_secs(10);
        let server = fixture.start_server("a").await;
        let volume = attach(&server).await.unwrap().get_volume().clone();
        server.set_store_unavailable(true);
        fixture.runtime.sleep(Duration::from_secs(60)).await;
        server.set_store_unavailable(false);
        fixture.runtime.sleep(Duration::from_secs(9)).await;
        assert!(volume.get_manifest().attachment.is_some());
        fixture.runtime.sleep(Duration::from_secs(15)).await;
        assert!(
            volume.get_manifest().attachment.is_none()
                && volume.get_manifest().gateway_token.is_some()
        );
    });
}

#[test]
fn first_attachment_without_an_endpoint_has_no_name_salt() {
    run_test(async |fixture| {
        let server = fixture.start_server("a").await;
        let volume = server.engine.acquire_volume(VOLUME, None).await.unwrap();
        write_block(&volume.open_session(PLAIN).await.unwrap(), 0, 1).await;
        attach(&server).await.unwrap();
        assert_eq!(volume.get_manifest().latest_attachment.as_ref().unwrap().name_salt, 0);
    });
}

/// A handover compares its waiting write with that time.
#[test]
fn later_link_of_a_replay_advances_the_time_of_the_gateways_last_write() {
    run_test(async |fixture| {
        let old = fixture.start_server("a").await;
        try_write(&attach(&old).await.unwrap(), 0, 4096, 1, Some(1)).await.unwrap();
        let new = fixture.replace_server(&old).await;
        for _ in 0..2 {
            fixture.runtime.sleep(Duration::from_secs(2)).await;
            let link = new.open_session(VOLUME, GATEWAY).await;
            link.record_gateway_idle_time(Duration::ZERO);
            let idle_time = link.get_volume().get_gateway_idle_time();
            assert!(idle_time < Duration::from_secs(1), "{idle_time:?}");
        }
    });
}
