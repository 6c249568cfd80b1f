//! The coordinator's distribution of tasks, and its report of progress.

use async_trait::async_trait;
use snapdisk_api::{ApiError, BackupLocation, ErrorCode, Problem, Progress, validate_name};

use crate::location::Access;
use crate::tasks::{TaskBatch, TaskResults, TypedTask};

const MAX_TASKS_PER_BATCH: usize = 16;
/// A job of few volumes gets smaller batches, so that all members share it.
const MIN_BATCH_COUNT: usize = 256;

pub type ReportProgress<'a> = &'a (dyn Fn(Progress) + Sync);

#[async_trait]
pub trait TaskDistributor: Sync {
    /// Runs each batch on some member, and passes its results to `consume` once.
    async fn distribute_batches(
        &self,
        batches: Vec<TaskBatch>,
        consume: &mut (dyn FnMut(TaskResults) + Send),
    ) -> Result<(), ApiError>;
}

pub(crate) struct Dispatcher<'a> {
    distributor: &'a dyn TaskDistributor,
    location: &'a BackupLocation,
    access: Access,
    report_progress: ReportProgress<'a>,
    progress: Progress,
    /// Whether a finished task counts as a finished volume.
    is_counting: bool,
}

impl<'a> Dispatcher<'a> {
    pub fn new(
        distributor: &'a dyn TaskDistributor,
        location: &'a BackupLocation,
        access: Access,
        report_progress: ReportProgress<'a>,
    ) -> Self {
        let progress = Progress::default();
        Self { distributor, location, access, report_progress, progress, is_counting: false }
    }

    /// From now on, each task counts as one of `total_count` volumes.
    pub fn start_progress(&mut self, total_count: usize) {
        self.progress =
            Progress { completed_volume_count: 0, total_volume_count: total_count as u64 };
        self.is_counting = true;
        self.add_completed_volumes(0);
    }

    pub fn stop_progress(&mut self) {
        self.is_counting = false;
    }

    pub fn add_completed_volumes(&mut self, count: usize) {
        if self.is_counting {
            self.progress.completed_volume_count += count as u64;
            (self.report_progress)(self.progress);
        }
    }

    /// Returns the result of each task, in the order of `tasks`.
    pub async fn run_tasks<T: TypedTask>(
        &mut self,
        tasks: Vec<T>,
    ) -> Result<Vec<Result<T::Output, ApiError>>, ApiError> {
        let task_count = tasks.len();
        let batch_count = task_count.div_ceil(MAX_TASKS_PER_BATCH).max(MIN_BATCH_COUNT);
        let (location, access) = (self.location.clone(), self.access);
        let empty_batch = TaskBatch { location, access, tasks: Vec::new() };
        let mut batches = vec![empty_batch; batch_count.min(task_count)];
        for (index, task) in tasks.into_iter().enumerate() {
            batches[index % batch_count].tasks.push((index, task.into_task()));
        }
        let mut results = Vec::from_iter((0..task_count).map(|_| None));
        let distributor = self.distributor;
        let mut consume = |TaskResults(outputs)| {
            self.add_completed_volumes(outputs.len());
            for (index, output) in outputs {
                if let Some(result) = results.get_mut(index) {
                    *result = output.map(T::extract_output).transpose();
                }
            }
        };
        distributor.distribute_batches(batches, &mut consume).await?;
        let results: Option<_> = results.into_iter().collect();
        results.ok_or_else(|| ApiError::new(ErrorCode::Internal, "a backup task has no result"))
    }
}

pub(crate) fn describe_problem(volume: impl ToString, error: ApiError) -> Problem {
    Problem { volume: volume.to_string(), message: error.message, is_unverified: false }
}

/// Returns the distinct `names` in ascending order.
pub(crate) fn validate_names(names: &[String]) -> Result<Vec<String>, ApiError> {
    names.iter().try_for_each(|name| validate_name("volume", name))?;
    Ok(Vec::from_iter(std::collections::BTreeSet::from_iter(names.iter().cloned())))
}
