//! The options with which client commands find the cluster.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use snapdisk_api::client::Client;
use snapdisk_host::ClusterAccess;
use snapdisk_runtime::Network;

use crate::output::{OutputClosed, print_line};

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
    cluster_access: OnceLock<ClusterAccess>,
}

impl ClientOptions {
    pub fn get_cluster_access(&self) -> &ClusterAccess {
        self.cluster_access.get_or_init(|| {
            ClusterAccess::new(self.api.clone(), self.api_timeout, self.credentials.clone())
        })
    }

    pub fn create_client(&self) -> Result<Client> {
        Ok(self.get_cluster_access().create_client()?)
    }

    /// Returns the network for connections to the servers' NBD addresses.
    pub fn create_network(&self) -> Result<Arc<dyn Network>> {
        Ok(self.get_cluster_access().create_network()?)
    }

    /// Prints `value` as JSON or, without `--json`, as `format_text` renders it. A closed standard
    /// output is no error, since it must not hide a failure that the command has yet to report.
    pub fn print<T: Serialize>(
        &self,
        value: &T,
        format_text: impl FnOnce(&T) -> String,
    ) -> Result<()> {
        let text =
            if self.json { serde_json::to_string_pretty(value)? } else { format_text(value) };
        print_line(&text)
            .or_else(|error| if error.is::<OutputClosed>() { Ok(()) } else { Err(error) })
    }
}
