//! Planned moves under load. The checker allows no loss, not even of an unflushed write.

use futures::future::join_all;
use snapdisk_workload::{Checker, Pattern};

use crate::failover::create_checked_volumes;
use crate::harness::{Cluster, VolumeLoad};

#[tokio::test]
async fn connections_and_unflushed_writes_survive_move_drain_and_sigterm() {
    let mut cluster = Cluster::start(3).await;
    let checker = Checker::new(5, Pattern::HalfCompressible);
    let volumes = create_checked_volumes(&cluster, &checker, 3).await;
    let mut loads_by_server = Vec::new();
    for server in &cluster.servers {
        let starts = volumes.iter().flat_map(|volume| {
            [true, false]
                .map(|is_write_back| VolumeLoad::start(server, &checker, volume, is_write_back))
        });
        loads_by_server.push(join_all(starts).await);
    }
    for target in [1, 2, 0, 2, 1, 0] {
        for (volume, _) in &volumes {
            let command = format!("volume move {} --to server-{target}", volume.name);
            cluster.run_cli(&command).await.expect_success();
            assert_eq!(cluster.find_owner(&volume.name).await, Some(target));
        }
        join_all(loads_by_server.iter().flatten().map(VolumeLoad::wait_for_flush)).await;
    }

    cluster.run_cli("drain server-0").await.expect_success();
    assert!(cluster.servers[1].process.terminate().await.success());
    join_all(loads_by_server.remove(1).into_iter().map(VolumeLoad::wait_until_closed)).await;
    join_all(loads_by_server.into_iter().flatten().map(VolumeLoad::stop)).await;
    for volume in &volumes {
        let current = cluster.create_client().get_volume(&volume.0.name).await.unwrap();
        assert_eq!(current.owner.as_deref(), Some("server-2"));
        assert_eq!(current.export_name, volume.0.export_name);
        VolumeLoad::verify_volume(&cluster.servers[2], &checker, volume).await;
    }
}
