//! The options with which client commands find the cluster.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use snapdisk_api::client::{Client, ClientConfig};
use snapdisk_runtime::Network;
use snapdisk_runtime::system::SystemNetwork;
use snapdisk_security::{TlsNetwork, load_api_credentials};

use crate::output::print_line;

/// The API URLs of `snapdisk dev` with its default port and server count.
const DEFAULT_API_URLS: &str =
    "http://127.0.0.1:10802,http://127.0.0.1:10804,http://127.0.0.1:10806";

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Global options")]
pub struct ClientOptions {
    /// API URLs of any of the cluster's servers [default: the servers of `snapdisk dev`]
    #[arg(
        long,
        global = true,
        env = "SNAPDISK_API",
        value_name = "URL[,URL...]",
        value_delimiter = ',',
        default_value = DEFAULT_API_URLS,
        hide_default_value = true
    )]
    pub api: Vec<String>,
    /// How long to retry an API call while the cluster is unavailable
    #[arg(long, global = true, value_name = "DURATION", default_value = "60s", value_parser = humantime::parse_duration)]
    api_timeout: Duration,
    /// A directory from `snapdisk credentials`, for TLS and authentication
    #[arg(long, global = true, env = "SNAPDISK_CREDENTIALS", value_name = "DIR")]
    pub credentials: Option<PathBuf>,
    /// Print JSON instead of text
    #[arg(long, global = true)]
    pub json: bool,
    #[arg(skip)]
    tls_network: OnceLock<TlsNetwork>,
}

impl ClientOptions {
    pub fn create_client(&self) -> Result<Client> {
        let endpoints = self.api.iter().filter(|url| !url.trim().is_empty()).cloned().collect();
        let credentials = self.credentials.as_deref().map(load_api_credentials).transpose()?;
        Ok(Client::new(ClientConfig { endpoints, retry_duration: self.api_timeout, credentials })?)
    }

    /// Returns the network for connections to the servers' NBD addresses.
    pub fn create_network(&self) -> Result<Arc<dyn Network>> {
        Ok(match &self.credentials {
            Some(directory) => {
                let network = TlsNetwork::load(directory)?;
                Arc::new(self.tls_network.get_or_init(|| network).clone())
            }
            None => Arc::new(SystemNetwork),
        })
    }

    /// Returns the credentials that [`Self::create_network`] has loaded.
    pub fn get_tls_network(&self) -> Option<&TlsNetwork> {
        self.tls_network.get()
    }

    /// Prints `value` as JSON or, without `--json`, as `format_text` renders it.
    pub fn print<T: Serialize>(
        &self,
        value: &T,
        format_text: impl FnOnce(&T) -> String,
    ) -> Result<()> {
        print_line(&if self.json {
            serde_json::to_string_pretty(value)?
        } else {
            format_text(value)
        })
    }
}
