//! Snapshots and live forks. Only a crash before the request permits a missing write.

use anyhow::{Result, ensure};
use snapdisk_api::client::Client;
use snapdisk_api::{ApiError, ErrorCode, TokenCondition};
use snapdisk_workload::{CacheMode, SnapshotKey};

use super::admin::has_code;
use super::family::{Family, Volume};

impl Family<'_> {
    /// Sends new requests until one is not refused for a change of the token.
    pub async fn capture_volume<T>(
        &self,
        volume: &Volume,
        name: &str,
        call: impl AsyncFn(&Client, &TokenCondition) -> Result<T, ApiError>,
    ) -> Result<SnapshotKey> {
        let retry = async {
            loop {
                let get_gateway_cache = || volume.state.lock().gateway_cache.clone();
                let gateway_cache = get_gateway_cache();
                let export_name = self.get_volume_info(volume).await?.export_name;
                // An attachment that has not been killed or replaced has lost no write.
                let gateway_cache =
                    gateway_cache.filter(|it| get_gateway_cache().as_ref() == Some(it));
                let key = self.checker.begin_snapshot(volume.key);
                let cache = gateway_cache.unwrap_or(CacheMode::WriteBack(export_name.clone()));
                self.checker.set_intact_cache(key, cache);
                let condition = TokenCondition { expected_token: Some(export_name.clone()) };
                let send = async |api: &Client| call(api, &condition).await;
                let result = self.load.call_api(name, send).await;
                self.checker.finish_snapshot(key);
                match result {
                    Err(error) if has_code(&error, ErrorCode::FailedPrecondition) => {
                        let current_name = self.get_volume_info(volume).await?.export_name;
                        ensure!(
                            current_name != export_name,
                            "the token is unchanged, but {error:#}"
                        );
                        self.load.report.add("refused_snapshots", 1);
                    }
                    result => return result.map(|_| key),
                }
            }
        };
        self.load.require_progress(name, retry).await
    }
}
