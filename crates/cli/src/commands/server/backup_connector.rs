//! A server's clients of backup locations.
//!
//! A request chooses the endpoint, so the store's credentials go only where the operator sends them.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use reqwest::Url;
use snapdisk_api::{ApiError, BackupLocation, ErrorCode};
use snapdisk_format::cluster::CLUSTER_RECORD_KEY;
use snapdisk_server::{BACKUP_CATALOG_KEY, BackupConnector};
use snapdisk_store::{S3Config, Shard, Store, StoreLocation, connect_shards_with_variables};

const VARIABLE_PREFIX: &str = "SNAPDISK_BACKUP_";
/// These variables and [`ENDPOINT_VARIABLES`] are no credentials. Both are in order of precedence.
const REGION_VARIABLES: [&str; 2] = ["AWS_REGION", "AWS_DEFAULT_REGION"];
const ENDPOINT_VARIABLES: [&str; 2] = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"];

/// Nonempty `AWS_*` variables.
struct Variables(BTreeMap<String, String>);

impl Variables {
    /// Takes the variables whose names start with `prefix`, without it.
    fn from_environment(environment: &[(String, String)], prefix: &str) -> Self {
        let select = |(name, value): &(String, String)| {
            let name = name.strip_prefix(prefix).filter(|name| name.starts_with("AWS_"))?;
            (!value.trim().is_empty()).then(|| (name.to_owned(), value.trim().to_owned()))
        };
        Self(environment.iter().filter_map(select).collect())
    }

    fn find_first(&self, names: [&str; 2]) -> Option<&str> {
        names.into_iter().find_map(|name| self.0.get(name)).map(String::as_str)
    }

    fn has_credentials(&self) -> bool {
        let address_variables = [REGION_VARIABLES, ENDPOINT_VARIABLES].concat();
        self.0.keys().any(|name| !address_variables.contains(&name.as_str()))
    }

    /// A request then has only the key's identifier and a signature. Every other source has a token.
    fn has_permanent_key(&self) -> bool {
        self.0.contains_key("AWS_ACCESS_KEY_ID") && !self.0.contains_key("AWS_SESSION_TOKEN")
    }
}

pub(super) struct S3Connector {
    store_config: S3Config,
    store_variables: Variables,
    backup_variables: Variables,
}

impl S3Connector {
    pub fn from_environment(store_config: S3Config) -> Self {
        let variables = std::env::vars_os().filter_map(|(name, value)| {
            Some((name.into_string().ok()?, value.into_string().ok()?))
        });
        Self::new(store_config, &Vec::from_iter(variables))
    }

    fn new(store_config: S3Config, environment: &[(String, String)]) -> Self {
        Self {
            store_config,
            store_variables: Variables::from_environment(environment, ""),
            backup_variables: Variables::from_environment(environment, VARIABLE_PREFIX),
        }
    }

    /// Yields the endpoint of each shard of the store, and `None` for that of AWS.
    fn iterate_store_endpoints(&self) -> impl Iterator<Item = Option<&str>> {
        let default = self.store_variables.find_first(ENDPOINT_VARIABLES);
        let locations = self.store_config.locations.iter();
        locations.map(move |location| location.get_endpoint().map(Url::as_str).or(default))
    }

    fn may_get_store_credentials(&self, endpoint: &Url) -> bool {
        let backup_endpoint = self.backup_variables.find_first(ENDPOINT_VARIABLES);
        let mut configured = self.iterate_store_endpoints().chain(backup_endpoint.map(Some));
        configured.any(|configured| match configured.map(Url::parse) {
            None => is_aws_endpoint(endpoint),
            Some(Err(_)) => false,
            Some(Ok(configured)) => {
                let has_same_host = configured.host() == endpoint.host()
                    && (configured.scheme() == "http" || endpoint.scheme() == "https");
                configured.origin() == endpoint.origin()
                    || (is_aws_endpoint(&configured) && is_aws_endpoint(endpoint))
                    || (has_same_host && self.store_variables.has_permanent_key())
            }
        })
    }

    /// Returns the client's configuration, and the variables with its credentials.
    fn configure_client(&self, location: &BackupLocation) -> Result<(S3Config, &Variables)> {
        let Self { store_config: store, store_variables, backup_variables } = self;
        let own_endpoint =
            location.endpoint.as_deref().or(backup_variables.find_first(ENDPOINT_VARIABLES));
        let endpoint = own_endpoint.or(self.iterate_store_endpoints().next().flatten());
        let parsed = StoreLocation::parse(&location.url, endpoint)?;
        let has_own_credentials = backup_variables.has_credentials();
        if let Some(endpoint) = parsed.get_endpoint().filter(|_| !has_own_credentials) {
            ensure!(
                self.may_get_store_credentials(endpoint),
                "the store's credentials are not sent to endpoint {endpoint}; give each server \
                 {VARIABLE_PREFIX}AWS_ACCESS_KEY_ID and {VARIABLE_PREFIX}AWS_SECRET_ACCESS_KEY"
            );
        }
        let region = (location.region.as_deref())
            .or(backup_variables.find_first(REGION_VARIABLES))
            .or(store.region.as_deref())
            .or(store_variables.find_first(REGION_VARIABLES));
        let config = S3Config {
            locations: vec![parsed],
            region: region.map(str::to_owned),
            addressing: own_endpoint.map_or(store.addressing, |_| Default::default()),
            is_instance_role_enabled: store.is_instance_role_enabled && !has_own_credentials,
            is_payload_signed: store.is_payload_signed,
        };
        Ok((config, if has_own_credentials { backup_variables } else { store_variables }))
    }
}

/// Other names under `amazonaws.com` can belong to any customer.
fn is_aws_endpoint(endpoint: &Url) -> bool {
    let labels = Vec::from_iter(endpoint.domain().unwrap_or_default().split('.'));
    endpoint.scheme() == "https"
        && matches!(labels[..], ["s3", "amazonaws", "com"] | ["s3", _, "amazonaws", "com"])
}

impl BackupConnector for S3Connector {
    fn connect_location(&self, location: &BackupLocation) -> Result<Shard, ApiError> {
        let connect = || -> Result<Shard> {
            let (config, Variables(variables)) = self.configure_client(location)?;
            let get_variable = |name: &str| variables.get(name).cloned();
            Ok(connect_shards_with_variables(&config, get_variable)?.remove(0))
        };
        connect().map_err(|error| {
            let source = match self.backup_variables.has_credentials() {
                true => " (with the SNAPDISK_BACKUP_ variables)",
                false => "",
            };
            let message = format!("cannot use the backup location{source}: {error}");
            ApiError::new(ErrorCode::InvalidArgument, message)
        })
    }
}

/// A cluster in a backup location would prevent all further backups to it.
pub(super) async fn refuse_backup_location(store: &Store) -> Result<()> {
    let is_backup_location = matches!(store.get(CLUSTER_RECORD_KEY).await, Ok(None))
        && matches!(store.get(BACKUP_CATALOG_KEY).await, Ok(Some(_)));
    ensure!(
        !is_backup_location,
        "--store is a backup location, since it has the object {BACKUP_CATALOG_KEY}; start the \
         server on an empty bucket or prefix, and run `snapdisk backup restore`"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: (&str, &str) = ("AWS_ACCESS_KEY_ID", "store-key");
    const TOKEN: (&str, &str) = ("AWS_SESSION_TOKEN", "store-token");
    const STORE_ENDPOINT: Option<&str> = Some("https://store.example");

    /// Returns the configuration and the access key. It creates no client, so it sends no request.
    fn configure_client(
        store_endpoint: Option<&str>,
        environment: &[(&str, &str)],
        endpoint: Option<&str>,
    ) -> Result<(S3Config, Option<String>)> {
        let locations = vec![StoreLocation::parse("s3://data", store_endpoint).unwrap()];
        let config = S3Config { locations, region: Some("store".into()), ..Default::default() };
        let environment = environment.iter().map(|&(name, value)| (name.into(), value.into()));
        let connector = S3Connector::new(config, &Vec::from_iter(environment));
        let (url, endpoint) = ("s3://backups".into(), endpoint.map(str::to_owned));
        let (config, variables) =
            connector.configure_client(&BackupLocation { url, endpoint, region: None })?;
        Ok((config, variables.0.get(KEY.0).cloned()))
    }

    #[test]
    fn credentials_of_the_store_go_only_to_its_service() {
        let default_endpoint = ("AWS_ENDPOINT_URL", "https://store.example");
        for (store_endpoint, environment, endpoint, is_allowed) in [
            (STORE_ENDPOINT, &[KEY, TOKEN][..], "https://STORE.example:443/", true),
            (STORE_ENDPOINT, &[KEY], "https://store.example:9000", true),
            (STORE_ENDPOINT, &[KEY, TOKEN], "https://store.example:9000", false),
            (STORE_ENDPOINT, &[], "https://store.example:9000", false),
            (STORE_ENDPOINT, &[KEY], "http://store.example", false),
            (STORE_ENDPOINT, &[KEY], "https://other.example", false),
            (STORE_ENDPOINT, &[KEY], "https://s3.amazonaws.com", false),
            (None, &[default_endpoint], "https://store.example", true),
            (None, &[], "https://s3.eu-west-1.amazonaws.com", true),
            (None, &[], "http://s3.eu-west-1.amazonaws.com", false),
            (None, &[], "https://s3.execute-api.eu-west-1.amazonaws.com", false),
        ] {
            let result = configure_client(store_endpoint, environment, Some(endpoint));
            assert_eq!(result.is_ok(), is_allowed, "{endpoint} with {environment:?}");
        }
    }

    #[test]
    fn backup_variables_set_the_region_and_the_endpoint_and_only_credentials_replace_credentials() {
        let region = ("SNAPDISK_BACKUP_AWS_REGION", "backup");
        let endpoint = ("SNAPDISK_BACKUP_AWS_ENDPOINT_URL", "https://other.example");
        let (config, key) =
            configure_client(STORE_ENDPOINT, &[KEY, region, endpoint], None).unwrap();
        assert_eq!((config.region.as_deref(), key.as_deref()), (Some("backup"), Some("store-key")));
        assert_eq!(config.locations[0].to_string(), "s3://backups/ at https://other.example/");

        let own_key = ("SNAPDISK_BACKUP_AWS_ACCESS_KEY_ID", "backup-key");
        let (config, key) = configure_client(None, &[KEY, own_key], Some(endpoint.1)).unwrap();
        assert_eq!((config.region.as_deref(), key.as_deref()), (Some("store"), Some("backup-key")));
    }
}
