//! The run that a seed determines.

use std::time::Duration;

use snapdisk_emulator::FaultConfig;
use snapdisk_sim_runtime::{DiskImage, Simulation};

use crate::cluster::{Cluster, CrashKind};
use crate::config::ScenarioConfig;
use crate::faults::{FaultInjector, declare_unreliable_disks_lost, vary_etags};
use crate::workload::{STEP_TIMEOUT, Stage, Workload};

/// How long the workload continues after the faults are undone.
const HEALED_DURATION: Duration = Duration::from_secs(3);

/// Runs the workload under faults, then requires progress and verifies everything.
///
/// # Panics
/// At the first violation.
pub async fn run_scenario(simulation: &Simulation, config: ScenarioConfig) {
    simulation.set_poll_duration(config.poll_duration);
    let cluster = Cluster::start(simulation, config.cluster).await;
    let runtime = &cluster.runtime;
    let etag_task = runtime.spawn(vary_etags(cluster.clone()));
    let operator_task = runtime.spawn(declare_unreliable_disks_lost(cluster.clone()));
    let workload = Workload::start(cluster.clone(), config.workload).await;
    let backup_plan = workload.start_backups();
    futures::join!(
        FaultInjector::inject_faults(cluster.clone(), config.faults, config.fault_duration),
        workload.run_second_cluster(config.fault_duration),
    );

    let FaultConfig { latency, jitter, .. } = cluster.config.store;
    for node in &cluster.nodes {
        node.store.set_config(FaultConfig { latency, jitter, ..FaultConfig::default() });
    }
    drop(etag_task);
    workload.set_stage(Stage::Healed);
    runtime.sleep(HEALED_DURATION).await;
    require_progress(&cluster, "stopping the clients", workload.stop()).await;

    if config.has_final_power_loss {
        tracing::info!("every server loses power and its cache disk");
        for node in &cluster.nodes {
            cluster.crash_server(node, CrashKind::PowerLoss);
            node.disk.set_image(DiskImage::default());
            drop(cluster.start_server(node));
        }
    }
    let background_work = workload.verify_unattended_progress(config.has_final_power_loss);
    require_progress(&cluster, "the background work", background_work).await;
    require_progress(&cluster, "the verification", workload.verify_volumes()).await;
    if workload.draw_rollback() {
        require_progress(&cluster, "the rollback", workload.roll_back_bucket()).await;
        require_progress(&cluster, "verifying the rollback", workload.verify_volumes()).await;
    }
    if let Some(plan) = backup_plan {
        require_progress(&cluster, "the restore of a backup", workload.restore_final_backup(plan))
            .await;
    }
    require_progress(&cluster, "the collection", workload.delete_and_collect_volumes()).await;
    require_progress(&cluster, "freeing the buffers", workload.wait_until_servers_are_empty())
        .await;
    // Each round on a replica set chooses its own unreliable disks.
    drop(operator_task);
    for _ in 0..workload.draw_replication_round_count() {
        require_progress(&cluster, "a fault of a replica set", workload.run_replication_round())
            .await;
    }
    for _ in 0..workload.draw_early_takeover_round_count() {
        require_progress(&cluster, "an early takeover", workload.run_early_takeover_round()).await;
    }
    for _ in 0..workload.draw_damage_round_count() {
        require_progress(&cluster, "the recovery from damage", workload.run_damage_round()).await;
    }
    require_progress(&cluster, "a partition of a client", workload.run_client_partition_round())
        .await;
    require_progress(&cluster, "a request during a move", workload.run_transition_round()).await;
    for interleaving in workload.draw_interleavings() {
        require_progress(&cluster, "an interleaving", workload.run_interleaving(interleaving))
            .await;
    }
    for _ in 0..workload.prepare_tenant_round().await {
        require_progress(&cluster, "a tenant's requests", workload.run_tenant_wave()).await;
    }
}

async fn require_progress(cluster: &Cluster, step: &str, future: impl Future<Output = ()>) {
    tracing::info!(step);
    let result = cluster.runtime.timeout(STEP_TIMEOUT, future).await;
    result.unwrap_or_else(|error| panic!("no progress without faults: {step} {error}"));
}
