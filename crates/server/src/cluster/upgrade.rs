//! Activates this release's format version once no server of an older release is left.
//!
//! An older server reads `store/layout` only when its process starts, and rejoins after a fence
//! without any check. So it has left only when its log is closed and its process has ended.

use std::io::ErrorKind;

use snapdisk_engine::error::ObjectError;
use snapdisk_engine::log::takeover::read_log_state;
use snapdisk_format::FORMAT_VERSION;
use snapdisk_format::log::LogPhase;
use snapdisk_runtime::Instant;
use snapdisk_store::{StartupFailure, raise_layout_version};

use super::membership::Member;
use crate::Server;

#[derive(Debug, thiserror::Error)]
enum UpgradeError {
    #[error(transparent)]
    Object(#[from] ObjectError),
    #[error(transparent)]
    Layout(#[from] StartupFailure),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum OutdatedServers {
    /// At least one has a log that is not closed.
    Running,
    /// All are fenced, but at least one may only be paused or partitioned.
    Unreachable,
    Stopped,
}

impl Server {
    /// Keeps this server's copy of the cluster record current, and upgrades the format.
    pub(crate) async fn follow_cluster_record(self) {
        let mut last_running_at = self.runtime.now();
        loop {
            let result = if self.cluster_record.get_latest().format_version < FORMAT_VERSION {
                self.try_upgrade(&mut last_running_at).await
            } else {
                self.cluster_record.refresh().await.map(drop).map_err(Into::into)
            };
            if let Err(error) = result {
                tracing::error!(%error, "cannot update the cluster record");
            }
            self.apply_settings();
            self.runtime.sleep(self.config.cluster.member_refresh_interval).await;
        }
    }

    async fn try_upgrade(&self, last_running_at: &mut Instant) -> Result<(), UpgradeError> {
        if !self.have_outdated_servers_left(last_running_at).await? {
            return Ok(());
        }
        raise_layout_version(&self.store).await?;
        // No older server can start from here on. One that has just read the layout joins now.
        self.runtime.sleep(self.config.cluster.member_refresh_interval).await;
        if self.have_outdated_servers_left(last_running_at).await? {
            let activation = self.cluster_record.update(|record| {
                record.format_version = record.format_version.max(FORMAT_VERSION);
                record.outdated_servers.clear();
            });
            activation.await?;
            tracing::info!(format_version = FORMAT_VERSION, "activated the format version");
        }
        Ok(())
    }

    async fn have_outdated_servers_left(
        &self,
        last_running_at: &mut Instant,
    ) -> Result<bool, ObjectError> {
        let started_at = self.runtime.now();
        let servers = self.find_outdated_servers().await?;
        if servers == OutdatedServers::Running {
            *last_running_at = self.runtime.now();
        }
        // No server can rejoin during a store outage, so only time with a lease counts.
        let timeout = self.config.cluster.outdated_server_timeout;
        let has_timed_out = (self.get_latest_engine().get_lease_start())
            .is_some_and(|lease_start| lease_start.max(*last_running_at) + timeout <= started_at);
        Ok(servers == OutdatedServers::Stopped || has_timed_out)
    }

    async fn find_outdated_servers(&self) -> Result<OutdatedServers, ObjectError> {
        let (outdated, current): (Vec<_>, Vec<_>) =
            self.list_members().await?.into_iter().partition(Member::is_outdated);
        if current.is_empty() {
            // A listing without this server does not prove the absence of another.
            return Ok(OutdatedServers::Running);
        }
        let registration = self.cluster_record.update(|record| {
            if record.format_version < FORMAT_VERSION {
                let addresses = outdated.iter().map(|member| member.owner.address.clone());
                record.outdated_servers.extend(addresses);
            }
        });
        let addresses = registration.await?.outdated_servers;
        for member in &outdated {
            match read_log_state(&self.store, member.owner.log).await.map(|state| state.phase) {
                // A server cannot renew its lease on a damaged state.
                Ok(LogPhase::Closed { .. } | LogPhase::Reclaimed)
                | Err(ObjectError::Missing { .. } | ObjectError::Corrupt { .. }) => {}
                result => return result.map(|_| OutdatedServers::Running),
            }
        }
        for address in &addresses {
            let is_replaced = current.iter().any(|member| member.owner.address == *address);
            if !is_replaced && !self.is_connection_refused(address).await {
                return Ok(OutdatedServers::Unreachable);
            }
        }
        Ok(OutdatedServers::Stopped)
    }

    /// Returns the addresses of the older servers that no server of this release has replaced.
    pub(super) async fn list_outdated_servers(&self) -> Result<Vec<String>, ObjectError> {
        let mut addresses = self.cluster_record.get_latest().outdated_servers.clone();
        if !addresses.is_empty() {
            for member in self.list_members().await?.iter().filter(|member| !member.is_outdated()) {
                addresses.remove(&member.owner.address);
            }
        }
        Ok(addresses.into_iter().collect())
    }

    async fn is_connection_refused(&self, address: &str) -> bool {
        let connection = self.network.connect(address);
        let result = self.runtime.timeout(self.config.cluster.peer_timeout, connection).await;
        matches!(result, Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused)
    }
}
