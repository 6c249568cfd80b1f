//! Concurrent attempts of one request.

use std::time::Duration;

use snapdisk_api::{CreateSnapshotRequest, RequestId};
use snapdisk_emulator::FaultConfig;
use snapdisk_sim::store::RequestFilter;
use snapdisk_store::Operation;

use crate::fixture::*;

#[test]
fn overtaken_attempt_is_retryable_if_its_second_read_fails() {
    let mut config = create_uncached_config();
    config.server.store.rejection_timeout = Some(Duration::ZERO);
    run_scenario(&config, async |fixture| {
        let create_snapshot = |index| {
            fixture.get_node(index).call_server(async |server| {
                let request = CreateSnapshotRequest { name: "repeated".into() };
                server.volumes.create_snapshot(RequestId(1), VOLUME, request).await
            })
        };
        let node = fixture.get_node(0);
        let healed_config = node.store.get_config();
        // The second lookup of the archive is concurrent with the read of the manifest.
        let filter = RequestFilter::new(Operation::Get, "requests/");
        let lookup = node.triggers.hold_request(RequestFilter { skip_count: 1, ..filter });
        let overtake = async {
            let _lookup = lookup.await;
            let snapshot = create_snapshot(1).await.unwrap().unwrap();
            node.store.set_config(FaultConfig {
                key_substring: "names/".into(),
                rejection_probability: 1.0,
                ..healed_config.clone()
            });
            snapshot
        };
        let (result, snapshot) = futures::join!(create_snapshot(0), overtake);
        let error = result.unwrap().unwrap_err();
        assert!(error.is_retryable(), "{error:?}");
        node.store.set_config(healed_config);
        assert_eq!(create_snapshot(0).await.unwrap().unwrap().export_name, snapshot.export_name);
    });
}
