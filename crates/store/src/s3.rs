//! The client for Amazon S3 and compatible stores.

mod client;
mod credentials;
mod dns_cache;
mod errors;
mod location;
mod paced_body;
mod refresh;
mod response_date;
mod staging;
mod staging_policy;
mod upload_verification;
mod validation;

use std::sync::Arc;

use object_store::aws::{AmazonS3Builder, AwsCredentialProvider, Checksum};
use object_store::client::DnsResolver;
use object_store::{ClientOptions, RetryConfig};
use serde::{Deserialize, Serialize};
use url::{Host, Url};

use self::client::{Client, S3Store};
use self::dns_cache::{CachingResolver, SystemResolver};
pub use self::location::{StoreLocation, parse_locations};
use self::refresh::RefreshingProvider;
use self::response_date::ResponseDate;
use self::validation::ValidatingConnector;
use crate::Shard;

/// Where a request names its bucket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Addressing {
    /// In the host name on AWS, unless the bucket name has a dot. Otherwise in the path.
    #[default]
    Auto,
    Path,
    VirtualHost,
}

#[derive(Clone, Debug, Default)]
pub struct S3Config {
    /// The shards, in order.
    pub locations: Vec<StoreLocation>,
    /// Defaults to `AWS_REGION`, then `AWS_DEFAULT_REGION`, then `us-east-1`.
    pub region: Option<String>,
    pub addressing: Addressing,
    /// Whether to ask the EC2 instance metadata service, if the environment has no credentials.
    pub is_instance_role_enabled: bool,
    /// Signs each PUT's SHA-256 instead of its CRC64NVME. It is off because SHA-256 takes 7 ms per
    /// 8 MiB; turn it on for a store that refuses unsigned payloads. See `journal/s3-client.md`.
    pub is_payload_signed: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("invalid store {url:?}: {cause}")]
    InvalidLocation { url: String, cause: String },
    #[error("invalid store endpoint {endpoint:?}: {cause}")]
    InvalidEndpoint { endpoint: String, cause: String },
    #[error("invalid region {0:?}: expected letters, digits, '-' and '_', such as us-east-1")]
    InvalidRegion(String),
    #[error(
        "{store_count} stores cannot be paired with {endpoint_count} endpoints: give one store, \
         one endpoint, or the same number of each"
    )]
    EndpointCountMismatch { store_count: usize, endpoint_count: usize },
    #[error(
        "no credentials for the store: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, provide \
         web identity or container credentials, or enable the instance role"
    )]
    NoCredentials,
    #[error("{present} is set, but {missing} is not")]
    IncompleteCredentials { present: &'static str, missing: &'static str },
    #[error("{0} has a character that is not printable ASCII")]
    InvalidCredential(&'static str),
    #[error("cannot create the S3 client: {0}")]
    Client(object_store::Error),
}

/// Creates a client for each location, with the `AWS_*` environment variables. Sends no request.
pub fn connect_shards(config: &S3Config) -> Result<Vec<Shard>, ConfigError> {
    connect_shards_with_variables(config, |name| std::env::var(name).ok())
}

/// Like [`connect_shards`], with `get_variable` instead of the process's environment.
pub fn connect_shards_with_variables(
    config: &S3Config,
    get_variable: impl Fn(&str) -> Option<String>,
) -> Result<Vec<Shard>, ConfigError> {
    connect_shards_with_resolver(config, get_variable, Arc::new(SystemResolver))
}

fn connect_shards_with_resolver(
    config: &S3Config,
    get_variable: impl Fn(&str) -> Option<String>,
    resolver: Arc<dyn DnsResolver>,
) -> Result<Vec<Shard>, ConfigError> {
    let get_variable = |name: &str| {
        get_variable(name).map(|value| value.trim().to_owned()).filter(|value| !value.is_empty())
    };
    let region = (config.region.clone())
        .or_else(|| get_variable("AWS_REGION"))
        .or_else(|| get_variable("AWS_DEFAULT_REGION"))
        .unwrap_or_else(|| "us-east-1".to_owned());
    if !region.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte)) {
        return Err(ConfigError::InvalidRegion(region));
    }
    // `Store` retries and sets timeouts, where the simulator covers it.
    let builder = AmazonS3Builder::new()
        .with_unsigned_payload(!config.is_payload_signed)
        .with_region(region)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .with_client_options(
            ClientOptions::new()
                .with_timeout_disabled()
                .with_dns_resolver(Arc::new(CachingResolver::new(resolver)))
                .with_pool_idle_timeout(paced_body::POOL_IDLE_TIMEOUT),
        );
    let builder =
        credentials::add_credentials(builder, &get_variable, config.is_instance_role_enabled)?;
    let default_endpoint =
        get_variable("AWS_ENDPOINT_URL_S3").or_else(|| get_variable("AWS_ENDPOINT_URL"));

    let mut shared_credentials = None;
    let connect_shard = |location: &StoreLocation| {
        let mut location = location.clone();
        if location.endpoint.is_none() {
            location.endpoint =
                default_endpoint.as_deref().map(location::parse_endpoint).transpose()?;
        }
        let builder = add_address(builder.clone(), &location, config.addressing)?;
        let credentials = match &shared_credentials {
            Some(credentials) => credentials,
            None => {
                // The library exposes its providers only through a client.
                let client = builder.clone().build().map_err(ConfigError::Client)?;
                let provider = RefreshingProvider::new(client.credentials().clone());
                shared_credentials.insert(Arc::new(provider) as AwsCredentialProvider)
            }
        };
        let name = location.to_string();
        let date = Arc::new(ResponseDate::default());
        let builder = builder.with_credentials(Arc::clone(credentials));
        let build_client = || {
            let mut builder = builder.clone().with_http_connector(ValidatingConnector::new(&date));
            let without_checksum = builder.clone().build()?;
            if !config.is_payload_signed {
                builder = builder.with_checksum_algorithm(Checksum::CRC64NVME);
            }
            Ok(Client { with_checksum: builder.build()?, without_checksum })
        };
        let store = S3Store::new(build_client, location.prefix, date.clone());
        Ok(Shard { name, backend: Arc::new(store.map_err(ConfigError::Client)?) })
    };
    config.locations.iter().map(connect_shard).collect()
}

fn add_address(
    builder: AmazonS3Builder,
    StoreLocation { bucket, endpoint, .. }: &StoreLocation,
    addressing: Addressing,
) -> Result<AmazonS3Builder, ConfigError> {
    let is_virtual_host = match addressing {
        // AWS's wildcard certificate does not cover a bucket name with a dot.
        Addressing::Auto => endpoint.is_none() && !bucket.contains('.'),
        Addressing::Path => false,
        Addressing::VirtualHost => true,
    };
    let builder =
        builder.with_bucket_name(bucket).with_virtual_hosted_style_request(is_virtual_host);
    let Some(endpoint) = endpoint else {
        return Ok(builder);
    };
    let url = if is_virtual_host { prepend_bucket(endpoint, bucket)? } else { endpoint.clone() };
    let builder = if is_loopback(endpoint) { disable_proxy(builder, endpoint) } else { builder };
    Ok(builder
        .with_allow_http(url.scheme() == "http")
        .with_endpoint(url.as_str().trim_end_matches('/')))
}

fn is_loopback(endpoint: &Url) -> bool {
    match endpoint.host() {
        Some(Host::Domain(domain)) => domain == "localhost",
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        None => false,
    }
}

/// The library ignores the proxy variables only if it is given a proxy, so this sets one that
/// applies to no host. Its `*` matches names, but not addresses.
fn disable_proxy(builder: AmazonS3Builder, endpoint: &Url) -> AmazonS3Builder {
    builder.with_proxy_url(endpoint.as_str()).with_proxy_excludes("*,0.0.0.0/0,::/0")
}

fn prepend_bucket(endpoint: &Url, bucket: &str) -> Result<Url, ConfigError> {
    let describe_error =
        |cause| ConfigError::InvalidEndpoint { endpoint: endpoint.to_string(), cause };
    let Some(Host::Domain(domain)) = endpoint.host() else {
        return Err(describe_error("virtual-host addressing needs a host name".to_owned()));
    };
    let mut url = endpoint.clone();
    url.set_host(Some(&format!("{bucket}.{domain}")))
        .map_err(|cause| describe_error(cause.to_string()))?;
    Ok(url)
}

#[cfg(test)]
mod tests {
    use object_store::aws::AmazonS3ConfigKey;

    use super::*;

    fn get_address(
        bucket: &str,
        endpoint: Option<&str>,
        addressing: Addressing,
    ) -> Result<(Option<String>, bool), ConfigError> {
        let location = StoreLocation::parse(&format!("s3://{bucket}"), endpoint)?;
        let builder = add_address(AmazonS3Builder::new(), &location, addressing)?;
        let style = builder.get_config_value(&AmazonS3ConfigKey::VirtualHostedStyleRequest);
        Ok((builder.get_config_value(&AmazonS3ConfigKey::Endpoint), style.unwrap() == "true"))
    }

    #[test]
    fn selects_addressing_style() {
        assert_eq!(get_address("data", None, Addressing::Auto).unwrap(), (None, true));
        assert_eq!(get_address("my.data", None, Addressing::Auto).unwrap(), (None, false));
        let endpoint = Some("https://store.example:9000/");
        assert_eq!(
            get_address("data", endpoint, Addressing::Auto).unwrap(),
            (Some("https://store.example:9000".to_owned()), false)
        );
        assert_eq!(
            get_address("data", endpoint, Addressing::VirtualHost).unwrap(),
            (Some("https://data.store.example:9000".to_owned()), true)
        );
        let error = get_address("data", Some("http://127.0.0.1"), Addressing::VirtualHost);
        assert!(error.unwrap_err().to_string().contains("needs a host name"));
    }
}
