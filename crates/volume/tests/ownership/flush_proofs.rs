//! The proof of ownership that a plain connection's flush needs.

use crate::fixture::{LATENCY, PLAIN, VOLUME, run_test, try_write};

#[test]
fn only_a_flush_without_an_open_batch_needs_a_confirmation() {
    run_test(async |fixture| {
        let server = fixture.start_server("a").await;
        let session = server.open_session(VOLUME, PLAIN).await;
        let count_confirmations = || fixture.simulation.get_event_count("plain_flush_confirmed");
        try_write(&session, 0, 4096, 7, None).await.unwrap();
        session.flush_with_proof().await.unwrap();
        assert_eq!(count_confirmations(), 0);
        let start = fixture.runtime.now();
        session.flush_with_proof().await.unwrap();
        assert_eq!(count_confirmations(), 1);
        assert!(fixture.runtime.now() - start >= LATENCY);
    });
}
