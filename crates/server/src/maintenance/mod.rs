//! Scheduled snapshots, garbage collection and checks: in the background, and on request.

mod assignment;
mod collector;
mod config;
mod jobs;
mod scanner;
mod schedule;
mod sweep;

use std::sync::Arc;

use snapdisk_cluster::Cluster;
use snapdisk_maintenance::Maintainer;

use crate::edit_router::EditRouter;
use collector::BackgroundCollector;
pub use config::MaintenanceConfig;
pub use jobs::JobRunner;
pub(crate) use jobs::RunJob;
use scanner::IndexScanner;
use schedule::SnapshotScheduler;

pub(crate) struct MaintenanceService {
    pub jobs: JobRunner,
    scheduler: Arc<SnapshotScheduler>,
    collector: Arc<BackgroundCollector>,
    scanner: IndexScanner,
}

impl MaintenanceService {
    pub fn new(
        cluster: &Cluster,
        edit_router: EditRouter,
        maintainer: Arc<Maintainer>,
        config: &MaintenanceConfig,
    ) -> Self {
        let job_limiter = maintainer.request_limiter.clone();
        let scheduler = Arc::new(SnapshotScheduler::new(
            cluster,
            edit_router.clone(),
            config.owned_scan_interval,
        ));
        let collector = Arc::new(BackgroundCollector::new(
            cluster.node.clone(),
            edit_router.clone(),
            maintainer.clone(),
            job_limiter.clone(),
            config,
        ));
        Self {
            jobs: JobRunner::new(cluster, edit_router, maintainer, scheduler.clone(), job_limiter),
            scanner: IndexScanner::new(cluster, scheduler.clone(), collector.clone(), config),
            scheduler,
            collector,
        }
    }

    pub async fn run_background_tasks(self: Arc<Self>) {
        tokio::join!(biased;
            self.scanner.scan_ownerless_volumes(),
            self.collector.collect_owned_volumes(),
            self.scheduler.run_owned_schedules(),
            self.collector.collect_backlog(),
            self.collector.collect_deleted_volumes(),
            self.collector.watch_clients(),
        );
    }

    pub fn count_overdue_snapshots(&self) -> usize {
        self.scheduler.list_overdue_volumes().union(&self.scanner.list_overdue_volumes()).count()
    }
}
