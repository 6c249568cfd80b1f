//! Open bugs in which a refusal or a count is wrong.

use snapdisk_api::{
    CreateSnapshotRequest, ErrorCode, MAX_REQUEST_DELAY, RequestContext, RequestId,
};
use snapdisk_server::Server;

use crate::harness::*;

#[test]
#[should_panic(expected = "the snapshot was refused without a write-back connection")]
fn snapshot_succeeds_after_a_failover_that_follows_the_move_of_a_bare_name() {
    run_cluster(3, async |cluster| {
        cluster.create_volume("v0").await;
        cluster.move_volume("v0", 0, 0).await;
        let client = cluster.connect(2, "v0").await;
        client.write(0, create_block(1)).await.unwrap();
        cluster.move_volume("v0", 0, 1).await;
        assert_eq!(client.read(0, BLOCK_BYTES).await.unwrap(), create_block(1));
        cluster.sleep(5.0).await;
        cluster.kill_node(1);
        cluster.sleep(5.0).await;
        let context = RequestContext { age: MAX_REQUEST_DELAY, ..RequestId(1).into() };
        let request = CreateSnapshotRequest { name: "saved".into() };
        let call =
            async |server: Server| server.volumes.create_snapshot(context, "v0", request).await;
        let result = cluster.nodes[0].call(call).await.map(drop).map_err(|error| error.code);
        let is_refused = result == Err(ErrorCode::FailedPrecondition);
        assert!(!is_refused, "the snapshot was refused without a write-back connection");
        result.unwrap();
    });
}
