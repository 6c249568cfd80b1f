//! A server whose checkpoints get almost no processor time, or fail.

use std::time::Duration;

use futures::future::join_all;
use snapdisk_emulator::FaultConfig;
use snapdisk_format::VolumeId;
use snapdisk_sim_runtime::separate_background_tasks;

use crate::fixture::{LATENCY, PLAIN, read_block, run_test, save_block};

const VOLUME_COUNT: u64 = 100;
const STARVATION_DURATION: Duration = Duration::from_secs(3);

#[test]
fn checkpoints_keep_up_while_background_threads_are_starved() {
    run_test(async |mut fixture| {
        fixture.config.checkpoint_interval = Duration::from_secs(5);
        let runtime = &fixture.runtime;
        let [process, background] =
            ["a", "background"].map(|name| fixture.simulation.start_process(name, 0));
        let split_runtime = separate_background_tasks(process.get_runtime(), &background);
        let server = fixture.start_server_with_runtime("a", process, split_runtime).await;
        let open_volume = async |id| {
            fixture.create_volume(id).await;
            server.open_session(id, PLAIN).await
        };
        let sessions = join_all((2..2 + VOLUME_COUNT).map(VolumeId).map(open_volume)).await;
        let starve_background_threads = async {
            loop {
                background.pause();
                runtime.sleep(STARVATION_DURATION).await;
                background.resume();
                runtime.sleep(Duration::from_millis(1)).await;
            }
        };
        let write_blocks = async {
            for block in 0..90 {
                join_all(sessions.iter().map(|session| save_block(session, block, 1))).await;
                runtime.sleep(Duration::from_secs(1)).await;
                for session in &sessions {
                    let block_count = session.get_volume().get_status().dirty_block_count;
                    assert!(block_count <= 25, "{block_count} s of writes await a checkpoint");
                }
            }
        };
        tokio::select! {
            biased;
            () = write_blocks => {}
            _ = starve_background_threads => {}
        }
        for session in &sessions {
            assert_eq!(read_block(session, 0).await, 1);
        }
    });
}

/// Each volume's own share is at least a 64th of the budget.
#[test]
fn dirty_blocks_of_many_volumes_stay_within_their_budget() {
    run_test(async |mut fixture| {
        fixture.config.dirty_block_budget = 640;
        let server = fixture.start_server("a").await;
        let mut sessions = Vec::new();
        for id in (2..2 + VOLUME_COUNT).map(VolumeId) {
            fixture.create_volume(id).await;
            sessions.push(server.open_session(id, PLAIN).await);
        }
        server.faults.set_config(FaultConfig {
            key_substring: "/segments/".to_owned(),
            is_unavailable: true,
            ..FaultConfig::with_latency(LATENCY)
        });
        let write_until_stalled = sessions.iter().map(async |session| {
            for block in 0.. {
                save_block(session, block, 1).await;
            }
        });
        fixture.runtime.timeout(Duration::from_secs(20), join_all(write_until_stalled)).await.ok();
        let block_count: u64 =
            sessions.iter().map(|it| it.get_volume().get_status().dirty_block_count).sum();
        assert!(
            block_count <= 3 * fixture.config.dirty_block_budget + VOLUME_COUNT,
            "the dirty blocks exceed three times their budget: {block_count}"
        );
    });
}
