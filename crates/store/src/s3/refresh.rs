//! Refreshes temporary credentials outside of requests.
// The S3 client never runs in the simulator.
#![allow(clippy::disallowed_methods)]

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use object_store::CredentialProvider;
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use snapdisk_runtime::Backoff;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::errors::describe_causes;

/// The source answers from its cache until five minutes before the expiry.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(16);
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

/// The newest credential or, if there has never been one, the newest error.
type Latest = Option<Result<Arc<AwsCredential>, String>>;

/// Serves all clients of a process. Only its first fetch delays requests.
#[derive(Debug)]
pub(super) struct RefreshingProvider {
    source: AwsCredentialProvider,
    /// The first request starts the task, which ends when this is dropped.
    latest: OnceLock<watch::Receiver<Latest>>,
}

impl RefreshingProvider {
    pub(super) fn new(source: AwsCredentialProvider) -> Self {
        Self { source, latest: OnceLock::new() }
    }
}

#[async_trait]
impl CredentialProvider for RefreshingProvider {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let start_task = || {
            let (sender, receiver) = watch::channel(None);
            tokio::spawn(refresh_credential(self.source.clone(), sender));
            receiver
        };
        let mut receiver = self.latest.get_or_init(start_task).clone();
        let latest = receiver.wait_for(Option::is_some).await.ok().and_then(|found| found.clone());
        latest.unwrap_or_else(|| Err("the process is exiting".to_owned())).map_err(|cause| {
            let source = format!("cannot get credentials: {cause}").into();
            object_store::Error::Generic { store: "S3", source }
        })
    }
}

async fn refresh_credential(source: AwsCredentialProvider, sender: watch::Sender<Latest>) {
    let mut backoff = Backoff::new(POLL_INTERVAL, MAX_RETRY_INTERVAL);
    while !sender.is_closed() {
        let result = match timeout(FETCH_TIMEOUT, source.get_credential()).await {
            Ok(result) => result.map_err(|error| describe_causes(&error)),
            Err(_) => Err(format!("no response within {FETCH_TIMEOUT:?}")),
        };
        let has_credential = matches!(*sender.borrow(), Some(Ok(_)));
        match result {
            // The store decides when the previous credential has expired.
            Err(error) if has_credential => {
                tracing::warn!(error, "cannot refresh the store's credentials; using the previous");
                backoff.increase_delay();
            }
            result => {
                sender.send_replace(Some(result));
                backoff.reset_delay();
            }
        }
        sleep(backoff.get_delay()).await;
    }
}
