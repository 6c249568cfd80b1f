//! The calls on backups.

use reqwest::Method;

use super::{Client, Result};
use crate::{
    BackupList, BackupLocation, BackupReport, BackupSchedule, BackupScheduleInfo, BackupVolumeInfo,
    CreateBackupRequest, Progress, PruneBackupsReport, PruneBackupsRequest, RestoreBackupReport,
    RestoreBackupRequest, VerifyBackupReport, VerifyBackupRequest,
};

impl Client {
    pub async fn create_backup(
        &self,
        request: &CreateBackupRequest,
        report_progress: impl Fn(Progress),
    ) -> Result<BackupReport> {
        self.run_job("backups", request, report_progress).await
    }

    pub async fn list_backups(&self, location: &BackupLocation) -> Result<BackupList> {
        self.send_query(Method::GET, "backups", location).await
    }

    pub async fn list_backup_volumes(
        &self,
        location: &BackupLocation,
        id: u64,
    ) -> Result<Vec<BackupVolumeInfo>> {
        self.send_query(Method::GET, &format!("backups/{id}/volumes"), location).await
    }

    pub async fn get_backup_schedule(&self) -> Result<BackupScheduleInfo> {
        self.send_query(Method::GET, "backups/schedule", &()).await
    }

    pub async fn set_backup_schedule(
        &self,
        schedule: Option<&BackupSchedule>,
    ) -> Result<BackupScheduleInfo> {
        match schedule {
            Some(schedule) => self.send_json(Method::PUT, "backups/schedule", schedule).await,
            None => self.send_query(Method::DELETE, "backups/schedule", &()).await,
        }
    }

    pub async fn verify_backup(
        &self,
        request: &VerifyBackupRequest,
        report_progress: impl Fn(Progress),
    ) -> Result<VerifyBackupReport> {
        self.run_job("backups/verify", request, report_progress).await
    }

    pub async fn restore_backup(
        &self,
        request: &RestoreBackupRequest,
        report_progress: impl Fn(Progress),
    ) -> Result<RestoreBackupReport> {
        self.run_job("backups/restore", request, report_progress).await
    }

    pub async fn prune_backups(&self, request: &PruneBackupsRequest) -> Result<PruneBackupsReport> {
        self.run_job("backups/prune", request, |_| ()).await
    }
}
