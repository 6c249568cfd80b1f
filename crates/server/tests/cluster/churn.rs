//! The store requests of short-lived volumes, and the objects that they leave.

use futures::future::join_all;
use snapdisk_api::{CheckRequest, DeleteVolumeRequest, ForkVolumeRequest, RequestId};
use snapdisk_server::Server;

use crate::gateway::forks::{SOURCE, create_template, start_workspace};
use crate::harness::*;

const WORKER_COUNT: usize = 40;
const ROUND_COUNT: usize = 10;
const CYCLE_COUNT: usize = WORKER_COUNT * ROUND_COUNT;
const COLLECTION_SECONDS: f64 = 100.0;

struct LifeCycleCost {
    request_count: f64,
    /// Those of all cycles.
    remaining_keys: Vec<String>,
}

fn list_volume_keys(cluster: &Cluster) -> Vec<String> {
    let prefixes = ["volumes/", "names/", "index/", "requests/"];
    let objects = prefixes.into_iter().flat_map(|prefix| cluster.objects.list_objects(prefix));
    objects.map(|object| object.key).collect()
}

/// The fork and the deletion are like HTTP calls without an idempotency key.
async fn run_life_cycle(cluster: &Cluster, name: String, is_fork_separate: bool) {
    let [fork_id, deletion_id] = [(); 2].map(|()| RequestId(cluster.runtime.random_u64()));
    if is_fork_separate {
        let snapshot = Some("base".to_owned());
        let request = ForkVolumeRequest { name: name.clone(), snapshot, ..Default::default() };
        let call = async move |server: Server| {
            let _registration = server.volumes.register_keyless_request(fork_id);
            server.volumes.fork_volume(fork_id, "template", request).await
        };
        cluster.nodes[0].call(call).await.unwrap();
    }
    let source = (!is_fork_separate).then_some(SOURCE);
    let workspace = start_workspace(cluster, "host", &name, source).await.unwrap();
    workspace.client.write(4096, create_block(2)).await.unwrap();
    workspace.client.flush().await.unwrap();
    assert!(workspace.read_first_block().await == create_block(1));
    workspace.detach().await;
    let call = async move |server: Server| {
        let _registration = server.volumes.register_keyless_request(deletion_id);
        server.volumes.delete_volume(deletion_id, &name, DeleteVolumeRequest::default()).await
    };
    cluster.nodes[0].call(call).await.unwrap();
}

/// Measures one of many concurrent cycles with its collection, less the requests of an idle cluster.
async fn measure_life_cycle(cluster: &Cluster, is_fork_separate: bool) -> LifeCycleCost {
    let count_requests = || cluster.nodes.iter().map(Node::count_requests).sum::<u64>() as f64;
    create_template(cluster).await;
    cluster.sleep(400.0).await;
    let (initial_keys, idle_start_count) = (list_volume_keys(cluster), count_requests());
    cluster.sleep(COLLECTION_SECONDS).await;
    let (start, start_count) = (cluster.runtime.now(), count_requests());
    let idle_rate = (start_count - idle_start_count) / COLLECTION_SECONDS;
    let run_worker = async |worker| {
        for round in 0..ROUND_COUNT {
            run_life_cycle(cluster, format!("fork-{worker}-{round}"), is_fork_separate).await;
        }
    };
    join_all((0..WORKER_COUNT).map(run_worker)).await;
    cluster.sleep(COLLECTION_SECONDS).await;
    let idle_count = idle_rate * (cluster.runtime.now() - start).as_secs_f64();
    let request_count = (count_requests() - start_count - idle_count) / CYCLE_COUNT as f64;
    println!("{request_count:.1} requests for each cycle");
    let mut remaining_keys = list_volume_keys(cluster);
    remaining_keys.retain(|key| !initial_keys.contains(key));
    let call = async |server: Server| server.jobs.run_check(CheckRequest::default(), &|_| ()).await;
    assert_eq!(cluster.nodes[0].call(call).await.unwrap().problems, []);
    LifeCycleCost { request_count, remaining_keys }
}

#[test]
fn life_cycle_costs_at_most_32_requests_and_leaves_two_objects() {
    run_seed(
        0,
        3,
        0,
        |_| (),
        async |cluster| {
            let cost = measure_life_cycle(cluster, false).await;
            assert_eq!(cost.remaining_keys.len(), 2 * CYCLE_COUNT);
            assert!(cost.request_count <= 32.0);
        },
    );
}

#[test]
fn life_cycle_with_a_separate_fork_costs_at_most_38_requests() {
    run_seed(
        0,
        3,
        0,
        |_| (),
        async |cluster| {
            let cost = measure_life_cycle(cluster, true).await;
            assert_eq!(cost.remaining_keys.len(), 2 * CYCLE_COUNT);
            assert!(cost.request_count <= 38.0);
        },
    );
}

#[test]
fn batch_collection_deletes_the_index_entries_of_labels() {
    run_cluster(1, async |cluster| {
        create_template(cluster).await;
        let [fork_id, deletion_id] = [(); 2].map(|()| RequestId(cluster.runtime.random_u64()));
        let request = ForkVolumeRequest {
            name: "fork".into(),
            snapshot: Some("base".into()),
            labels: [("team".into(), "storage".into())].into(),
            ..Default::default()
        };
        let fork =
            async move |it: Server| it.volumes.fork_volume(fork_id, "template", request).await;
        cluster.nodes[0].call(fork).await.unwrap();
        assert_eq!(cluster.objects.list_objects("labels/").len(), 1);
        let delete = async move |server: Server| {
            server.volumes.delete_volume(deletion_id, "fork", DeleteVolumeRequest::default()).await
        };
        cluster.nodes[0].call(delete).await.unwrap();
        cluster.sleep(30.0).await;
        assert_eq!(cluster.get_event_count("gc_tombstone_collected_in_batch"), 1);
        assert_eq!(cluster.objects.list_objects("labels/").len(), 0);
    });
}

/// See `journal/tombstone-expiry.md`.
#[test]
#[should_panic(expected = "a deleted volume left its tombstone and its name record")]
fn deleted_volume_leaves_no_object() {
    run_cluster(1, async |cluster| {
        cluster.create_volume("v0").await;
        let id = RequestId(cluster.runtime.random_u64());
        let call = async move |server: Server| {
            server.volumes.delete_volume(id, "v0", DeleteVolumeRequest::default()).await
        };
        cluster.nodes[0].call(call).await.unwrap();
        cluster.sleep(COLLECTION_SECONDS).await;
        let counts = ["volumes/", "names/"].map(|it| cluster.objects.list_objects(it).len());
        assert!(counts != [1, 1], "a deleted volume left its tombstone and its name record");
        assert_eq!(counts, [0, 0]);
    });
}
