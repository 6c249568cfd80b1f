//! NBD URIs, as specified in `doc/uri.md` of the NetworkBlockDevice project.

use std::fmt;
use std::str::FromStr;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use url::Url;

const DEFAULT_PORT: u16 = 10809;
const UNIX_PREFIX: &str = "unix:";

/// `+` and `@` are legal in a path, and are common in export names.
const ESCAPED: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'/').remove(b'+').remove(b'@');

/// `nbd[s]://HOST[:PORT]/EXPORT` or `nbd[s]+unix:///EXPORT?socket=PATH`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NbdUri {
    /// `HOST:PORT` or `unix:PATH`, as `Network::connect` takes it.
    pub address: String,
    pub export_name: String,
    /// The scheme starts with `nbds`.
    pub requires_tls: bool,
}

impl NbdUri {
    pub fn new(address: String, export_name: String) -> Self {
        Self { address, export_name, requires_tls: false }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid NBD URI {uri:?}: {reason}")]
pub struct UriError {
    uri: String,
    reason: String,
}

impl FromStr for NbdUri {
    type Err = UriError;

    fn from_str(uri: &str) -> Result<Self, UriError> {
        parse_uri(uri).map_err(|reason| UriError { uri: uri.to_owned(), reason })
    }
}

fn parse_uri(uri: &str) -> Result<NbdUri, String> {
    let url = Url::parse(uri).map_err(|error| error.to_string())?;
    let address = match url.scheme() {
        "nbd" | "nbds" => {
            let host = url.host_str().unwrap_or("localhost");
            format!("{host}:{}", url.port().unwrap_or(DEFAULT_PORT))
        }
        "nbd+unix" | "nbds+unix" => {
            // Form decoding does not apply: it would turn a `+` in the path into a space.
            let mut parameters = url.query().unwrap_or_default().split('&');
            let path = parameters.find_map(|parameter| parameter.strip_prefix("socket="));
            let path = path.ok_or("the query parameter `socket` is missing")?;
            format!("{UNIX_PREFIX}{}", decode_component(path)?)
        }
        scheme => return Err(format!("scheme {scheme:?} is neither \"nbd\" nor \"nbd+unix\"")),
    };
    let path = url.path();
    let export_name = decode_component(path.strip_prefix('/').unwrap_or(path))?;
    Ok(NbdUri { address, export_name, requires_tls: url.scheme().starts_with("nbds") })
}

fn decode_component(text: &str) -> Result<String, String> {
    Ok(percent_decode_str(text).decode_utf8().map_err(|error| error.to_string())?.into_owned())
}

impl fmt::Display for NbdUri {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = utf8_percent_encode(&self.export_name, ESCAPED);
        let scheme = if self.requires_tls { "nbds" } else { "nbd" };
        match self.address.strip_prefix(UNIX_PREFIX) {
            Some(path) => {
                write!(
                    formatter,
                    "{scheme}+unix:///{name}?socket={}",
                    utf8_percent_encode(path, ESCAPED)
                )
            }
            None => write!(formatter, "{scheme}://{}/{name}", self.address),
        }
    }
}
