//! Scheduled snapshots, garbage collection and checks: in the background, and on request.

mod assignment;
mod change_reports;
mod collector;
mod config;
mod jobs;
mod retention;
mod scanner;
mod schedule;
mod sweep;
mod timing;
mod visit_queue;
mod visitor;

use std::sync::Arc;

use snapdisk_cluster::Cluster;
use snapdisk_maintenance::Maintainer;
use snapdisk_runtime::RateLimiter;

use crate::edit_router::EditRouter;
pub(crate) use change_reports::{ChangeReporter, ChangeSender, ReportChanges};
use collector::BackgroundCollector;
pub use config::MaintenanceConfig;
pub use jobs::JobRunner;
pub(crate) use jobs::RunJob;
use scanner::IndexScanner;
use schedule::SnapshotScheduler;
pub(crate) use sweep::sweep_volumes;
use visit_queue::{VisitCause, VisitQueue};
use visitor::VolumeVisitor;

pub(crate) struct MaintenanceService {
    pub jobs: JobRunner,
    scheduler: Arc<SnapshotScheduler>,
    collector: Arc<BackgroundCollector>,
    scanner: IndexScanner,
    visitor: Arc<VolumeVisitor>,
    pub change_reporter: ChangeReporter,
    job_limiter: Arc<RateLimiter>,
}

impl MaintenanceService {
    pub fn new(
        cluster: &Cluster,
        edit_router: EditRouter,
        maintainer: Arc<Maintainer>,
        config: &MaintenanceConfig,
    ) -> Self {
        let edit_router = edit_router.limit_retries();
        let job_limiter = maintainer.request_limiter.clone();
        let visits = Arc::new(VisitQueue::new(cluster.node.runtime.clone()));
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
            visits.clone(),
            config,
        ));
        let visitor = Arc::new(VolumeVisitor::new(
            cluster,
            scheduler.clone(),
            collector.clone(),
            visits.clone(),
            config,
        ));
        Self {
            change_reporter: ChangeReporter::new(
                cluster,
                maintainer.clone(),
                visits.clone(),
                config,
            ),
            jobs: JobRunner::new(
                cluster,
                edit_router,
                maintainer,
                scheduler.clone(),
                job_limiter.clone(),
            ),
            scanner: IndexScanner::new(
                cluster,
                scheduler.clone(),
                collector.clone(),
                visitor.clone(),
                visits,
                config,
            ),
            visitor,
            job_limiter,
            scheduler,
            collector,
        }
    }

    pub async fn run_background_tasks(self: Arc<Self>) {
        tokio::join!(biased;
            self.scanner.scan_ownerless_volumes(),
            self.scanner.sweep_after_listings(),
            self.scanner.watch_schedule(),
            self.visitor.run_visits(VisitCause::Timer, &self.scanner.scan_limiter),
            self.visitor.run_visits(VisitCause::Change, &self.job_limiter),
            self.change_reporter.report_changes(),
            self.collector.collect_owned_volumes(),
            self.scheduler.run_owned_schedules(),
            self.collector.collect_backlog(),
            self.collector.collect_deleted_volumes(),
            self.collector.watch_clients(),
        );
    }

    pub fn count_overdue_snapshots(&self) -> usize {
        self.scheduler.count_overdue_volumes()
    }
}
