//! A server's local copy of the revoked names, which outlasts a restore of the bucket.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use snapdisk_format::cluster::{CLUSTER_RECORD_KEY, ClusterRecord, MAX_REQUEST_ID_COUNT};
use snapdisk_format::envelope::Record;
use snapdisk_security::ServerCredentials;
use snapdisk_server::Server;
use snapdisk_store::Store;

use super::state_file::{read_state_file, write_state_file};

const FILE_NAME: &str = "revocations.json";
const UNREADABLE_RECORD_MESSAGE: &str = "the cluster record is unreadable";
const RETRY_DELAY: Duration = Duration::from_secs(10);
/// A hanging store or cache disk must not delay the exit for longer.
const FINAL_SAVE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct SavedRevocations {
    /// The directory may later serve a cluster with other credentials.
    authority_digest: String,
    names: BTreeSet<String>,
    record_version: u64,
    last_request_id: Option<u64>,
}

impl SavedRevocations {
    fn is_request_in(&self, record: &ClusterRecord) -> bool {
        self.last_request_id.is_none_or(|id| record.request_ids.contains(&id))
    }

    /// Reports whether `record` has a later request than the saved ones, which can reinstate a name.
    fn is_outdated_by(&self, record: &ClusterRecord) -> bool {
        let ids = &record.request_ids;
        let has_saved_request = self.is_request_in(record);
        // The record keeps only the most recent identifiers, and each has taken one version.
        let may_have_dropped_request = record.version >= self.record_version + ids.len() as u64;
        ids.last().is_some_and(|id| Some(*id) != self.last_request_id)
            && (has_saved_request || may_have_dropped_request && ids.len() >= MAX_REQUEST_ID_COUNT)
    }
}

#[derive(Clone)]
pub(super) struct RevocationFile {
    pub directory: PathBuf,
    pub credentials: Arc<ServerCredentials>,
    pub store: Store,
}

impl RevocationFile {
    /// Returns the saved names, unless the cluster's settings have changed since they were saved.
    pub async fn load_names(&self) -> Result<BTreeSet<String>> {
        let Some(saved) = self.read_saved_revocations().await else {
            return Ok(BTreeSet::new());
        };
        let is_outdated = self.read_record().await?.is_some_and(|it| saved.is_outdated_by(&it));
        Ok(if is_outdated { BTreeSet::new() } else { saved.names })
    }

    /// Saves the names after each change.
    pub async fn follow_changes(self, server: Server) {
        let mut names = BTreeSet::new();
        loop {
            names = self.credentials.wait_for_revocation_change(&names).await;
            while let Err(error) = self.save_names(&server).await {
                let directory = self.directory.display();
                tracing::warn!("cannot save the revoked names in {directory}: {error:#}");
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Saves a change that this server has not read before its shutdown.
    pub async fn save_final_names(&self, server: &Server) {
        let save = async {
            let record = self.read_record().await?.context(UNREADABLE_RECORD_MESSAGE)?;
            let names = self.read_saved_revocations().await.map(|it| it.names).unwrap_or_default();
            match names == record.settings.revoked_credentials {
                true => Ok(()),
                false => self.save_names(server).await,
            }
        };
        if let Err(error) = async { tokio::time::timeout(FINAL_SAVE_TIMEOUT, save).await? }.await {
            let directory = self.directory.display();
            tracing::warn!("cannot save the revoked names in {directory}: {error:#}");
        }
    }

    async fn save_names(&self, server: &Server) -> Result<()> {
        let mut record = self.read_record().await?.context(UNREADABLE_RECORD_MESSAGE)?;
        let previous = self.read_saved_revocations().await;
        // The last request of a restored record would make a newer backup look like a later change.
        if previous.as_ref().is_some_and(|it| !it.is_request_in(&record)) {
            server.record_restore().await?;
            record = self.read_record().await?.context(UNREADABLE_RECORD_MESSAGE)?;
        }
        let saved = SavedRevocations {
            authority_digest: self.get_authority_digest(),
            names: record.settings.revoked_credentials,
            record_version: record.version.max(previous.map_or(0, |it| it.record_version)),
            last_request_id: record.request_ids.last().copied(),
        };
        write_state_file(&self.directory, FILE_NAME, &saved).await
    }

    async fn read_saved_revocations(&self) -> Option<SavedRevocations> {
        let saved = read_state_file::<SavedRevocations>(&self.directory, FILE_NAME).await;
        saved.filter(|it| it.authority_digest == self.get_authority_digest())
    }

    fn get_authority_digest(&self) -> String {
        self.credentials.compute_keyed_digest("authority")
    }

    async fn read_record(&self) -> Result<Option<ClusterRecord>> {
        let decode = |bytes: &[u8]| ClusterRecord::decode(CLUSTER_RECORD_KEY, bytes);
        Ok(self.store.get_decoded(CLUSTER_RECORD_KEY, decode).await?.and_then(|it| it.value.ok()))
    }
}
