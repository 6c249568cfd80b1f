//! A server's clients of backup locations.

use snapdisk_api::{ApiError, BackupLocation, ErrorCode};
use snapdisk_server::BackupConnector;
use snapdisk_store::{S3Config, Shard, StoreLocation, connect_shards_with_variables};

/// With any variable of this prefix, a backup location gets none of the store's credentials.
const VARIABLE_PREFIX: &str = "SNAPDISK_BACKUP_";

pub(super) struct S3Connector {
    pub store_config: S3Config,
    /// The endpoint of the first store, which is the default for a location.
    pub store_endpoint: Option<String>,
}

impl BackupConnector for S3Connector {
    fn connect_location(&self, location: &BackupLocation) -> Result<Shard, ApiError> {
        let mut names = std::env::vars_os().filter_map(|(name, _)| name.into_string().ok());
        let has_own_credentials =
            names.any(|name| name.starts_with(&format!("{VARIABLE_PREFIX}AWS_")));
        let get_variable = |name: &str| {
            let is_address = name.ends_with("_REGION")
                || matches!(name, "AWS_ENDPOINT_URL" | "AWS_ENDPOINT_URL_S3");
            let prefix = if has_own_credentials && !is_address { VARIABLE_PREFIX } else { "" };
            std::env::var(format!("{prefix}{name}")).ok()
        };
        let connect = || {
            let endpoint = location.endpoint.as_ref().or(self.store_endpoint.as_ref());
            let store = &self.store_config;
            let config = S3Config {
                locations: vec![StoreLocation::parse(&location.url, endpoint.map(String::as_str))?],
                region: location.region.clone().or(store.region.clone()),
                addressing: location
                    .endpoint
                    .as_ref()
                    .map_or(store.addressing, |_| Default::default()),
                is_instance_role_enabled: store.is_instance_role_enabled && !has_own_credentials,
                is_payload_signed: store.is_payload_signed,
            };
            connect_shards_with_variables(&config, get_variable)
        };
        connect().map(|mut shards| shards.remove(0)).map_err(|error| {
            let source =
                if has_own_credentials { " (with the SNAPDISK_BACKUP_ variables)" } else { "" };
            let message = format!("cannot use the backup location{source}: {error}");
            ApiError::new(ErrorCode::InvalidArgument, message)
        })
    }
}
