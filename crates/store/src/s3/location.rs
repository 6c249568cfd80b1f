//! Parses `s3://BUCKET[/PREFIX]` and endpoint URLs.

use std::fmt;

use object_store::path::Path;
use url::Url;

use super::ConfigError;

/// A key prefix of a bucket.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoreLocation {
    pub(super) bucket: String,
    /// Empty, or ends with a slash.
    pub(super) prefix: String,
    pub(super) endpoint: Option<Url>,
}

impl StoreLocation {
    pub fn parse(url: &str, endpoint: Option<&str>) -> Result<Self, ConfigError> {
        let describe_error = |cause: &str| ConfigError::InvalidLocation {
            url: redact_user_info(url),
            cause: cause.to_owned(),
        };
        let (_, path) = (url.trim().split_once("://"))
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("s3"))
            .ok_or_else(|| describe_error("expected s3://BUCKET[/PREFIX]"))?;
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        if !bucket.starts_with(char::is_alphanumeric) || !bucket.bytes().all(is_allowed) {
            return Err(describe_error(
                "a bucket name starts with a letter or digit, and may also have '-', '.' and '_'",
            ));
        }
        let prefix = Path::parse(prefix).map_err(|cause| describe_error(&cause.to_string()))?;
        Ok(Self {
            bucket: bucket.to_owned(),
            prefix: if prefix.as_ref().is_empty() { String::new() } else { format!("{prefix}/") },
            endpoint: endpoint.map(parse_endpoint).transpose()?,
        })
    }

    /// Returns `None` for the default endpoint.
    pub fn get_endpoint(&self) -> Option<&Url> {
        self.endpoint.as_ref()
    }
}

impl fmt::Display for StoreLocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "s3://{}/{}", self.bucket, self.prefix)?;
        self.endpoint.iter().try_for_each(|endpoint| write!(formatter, " at {endpoint}"))
    }
}

/// Pairs stores with endpoints by index. A single store or endpoint pairs with all of the others.
pub fn parse_locations(
    urls: &[String],
    endpoints: &[String],
) -> Result<Vec<StoreLocation>, ConfigError> {
    let parse_pair = |url: &str, endpoint: &String| StoreLocation::parse(url, Some(endpoint));
    match (urls, endpoints) {
        (_, [] | [_]) => {
            let endpoint = endpoints.first().map(String::as_str);
            urls.iter().map(|url| StoreLocation::parse(url, endpoint)).collect()
        }
        ([url], _) => endpoints.iter().map(|endpoint| parse_pair(url, endpoint)).collect(),
        _ if urls.len() == endpoints.len() => {
            urls.iter().zip(endpoints).map(|(url, endpoint)| parse_pair(url, endpoint)).collect()
        }
        _ => Err(ConfigError::EndpointCountMismatch {
            store_count: urls.len(),
            endpoint_count: endpoints.len(),
        }),
    }
}

pub(super) fn parse_endpoint(endpoint: &str) -> Result<Url, ConfigError> {
    let is_valid = |url: &Url| {
        matches!(url.scheme(), "http" | "https")
            && url.username().is_empty()
            && url.password().is_none()
            && url.query().is_none()
            && url.fragment().is_none()
    };
    Url::parse(endpoint).ok().filter(is_valid).ok_or_else(|| ConfigError::InvalidEndpoint {
        endpoint: redact_user_info(endpoint),
        cause: "expected http://HOST[:PORT] or https://HOST[:PORT]".to_owned(),
    })
}

/// A URL with `KEY:SECRET@` is invalid, and its error must not reveal the secret.
fn redact_user_info(url: &str) -> String {
    url.rsplit_once('@').map_or_else(|| url.to_owned(), |(_, rest)| format!("***@{rest}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equivalent_spellings_give_one_location() {
        let expected = StoreLocation::parse("s3://data/a/b", Some("http://127.0.0.1:9")).unwrap();
        assert_eq!(expected.to_string(), "s3://data/a/b/ at http://127.0.0.1:9/");
        let actual = StoreLocation::parse(" S3://data/a/b/\r\n", Some("HTTP://127.0.0.1:9/ "));
        assert_eq!(actual.unwrap(), expected);
        assert_eq!(StoreLocation::parse("s3://data/", None).unwrap().prefix, "");
    }

    #[test]
    fn errors_name_the_invalid_value() {
        for url in ["data", "gs://data", "s3://", "s3://a b", "s3://../a", "s3://data/a/../b"] {
            let message = StoreLocation::parse(url, None).unwrap_err().to_string();
            assert!(message.contains(url), "{message}");
        }
        for endpoint in ["127.0.0.1:9", "localhost:9", "http://", "http://127.0.0.1/?a"] {
            let message = parse_endpoint(endpoint).unwrap_err().to_string();
            assert!(message.contains(endpoint), "{message}");
        }
    }

    #[test]
    fn errors_omit_a_secret_in_the_url() {
        for (url, endpoint) in [("s3://a:secret@b", None), ("s3://b", Some("http://a:secret@b"))] {
            let message = StoreLocation::parse(url, endpoint).unwrap_err().to_string();
            assert!(!message.contains("secret"), "{message}");
        }
    }

    #[test]
    fn pairs_stores_with_endpoints() {
        let urls = ["s3://a", "s3://b", "s3://c"].map(String::from);
        let endpoints = ["http://127.0.0.1:1", "http://127.0.0.1:2"].map(String::from);
        let get_pairs = |urls, endpoints| -> Vec<String> {
            let describe_pair = |location: StoreLocation| {
                format!("{}{}", location.bucket, location.endpoint.unwrap().port().unwrap())
            };
            parse_locations(urls, endpoints).unwrap().into_iter().map(describe_pair).collect()
        };
        assert_eq!(get_pairs(&urls[..1], &endpoints[..]), ["a1", "a2"]);
        assert_eq!(get_pairs(&urls[..2], &endpoints[..1]), ["a1", "b1"]);
        assert_eq!(get_pairs(&urls[..2], &endpoints[..]), ["a1", "b2"]);
        assert!(parse_locations(&urls, &endpoints).is_err());
    }
}
