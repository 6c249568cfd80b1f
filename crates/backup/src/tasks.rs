//! The work on one volume, which any server executes. Each task can be repeated.

pub(crate) mod copy;
pub(crate) mod restore;
pub(crate) mod scan;
pub(crate) mod verify;

use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, BackupLocation};
use snapdisk_format::Feature;
use snapdisk_store::Store;

use crate::Context;
use crate::location::{Access, LocationClient};

/// Defines [`Task`] and [`TaskOutput`], with one variant for each type of task.
macro_rules! define_tasks {
    ($($variant:ident($task:ty) -> $output:ty,)*) => {
        #[derive(Clone, Serialize, Deserialize)]
        pub(crate) enum Task {
            $($variant($task),)*
        }

        #[derive(Serialize, Deserialize)]
        pub(crate) enum TaskOutput {
            $($variant($output),)*
        }

        impl Task {
            async fn execute(self, worker: &Worker) -> Result<TaskOutput, ApiError> {
                match self {
                    $(Self::$variant(task) => task.execute(worker).boxed().await.map(TaskOutput::$variant),)*
                }
            }
        }

        $(impl TypedTask for $task {
            type Output = $output;

            fn into_task(self) -> Task {
                Task::$variant(self)
            }

            fn extract_output(output: TaskOutput) -> Option<$output> {
                if let TaskOutput::$variant(output) = output { Some(output) } else { None }
            }
        })*
    };
}

define_tasks! {
    Scan(scan::ScanTask) -> Option<scan::ScannedVolume>,
    Copy(copy::CopyTask) -> copy::CopiedVolume,
    Verify(verify::VerifyTask) -> u64,
    Restore(restore::RestoreTask) -> restore::RestoredVolume,
    Release(restore::ReleaseTask) -> (),
    TenantRestore(restore::TenantRestoreTask) -> restore::RestoredVolume,
}

pub(crate) trait TypedTask {
    type Output: Send;

    fn into_task(self) -> Task;
    fn extract_output(output: TaskOutput) -> Option<Self::Output>;
}

/// Tasks for one server, each with its index in the coordinator's list.
#[derive(Clone, Serialize, Deserialize)]
pub struct TaskBatch {
    pub(crate) location: BackupLocation,
    pub(crate) access: Access,
    pub(crate) tasks: Vec<(usize, Task)>,
}

impl TaskBatch {
    /// Reports whether every server of the format version that is active in `store` can decode it.
    pub fn is_distributable(&self, store: &Store) -> bool {
        store.is_feature_active(Feature::TenantRestores)
            || !self.tasks.iter().any(|(_, task)| matches!(task, Task::TenantRestore(_)))
    }
}

#[derive(Serialize, Deserialize)]
pub struct TaskResults(pub(crate) Vec<(usize, Result<TaskOutput, ApiError>)>);

/// The server and the location on which a task works.
#[derive(Clone)]
pub(crate) struct Worker {
    pub context: Arc<Context>,
    pub location: LocationClient,
}

/// Fails as a whole if this server cannot use the location, so that another server takes the batch.
pub async fn run_task_batch(
    context: &Arc<Context>,
    batch: TaskBatch,
) -> Result<TaskResults, ApiError> {
    let location = context.locations.open_location(&batch.location, batch.access).await?;
    let tasks = batch.tasks.into_iter().map(|(index, task)| {
        let worker = Worker { context: context.clone(), location: location.clone() };
        context.runtime.spawn_background(async move {
            let _permit = worker.context.task_permits.acquire().await;
            (index, task.execute(&worker).await)
        })
    });
    let tasks = Vec::from_iter(tasks);
    location.run_until_outage(async { Ok(TaskResults(join_all(tasks).await)) }).await
}
