//! The addresses and credentials with which a host reaches the cluster.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use snapdisk_api::client::{Client, ClientConfig};
use snapdisk_runtime::Network;
use snapdisk_runtime::system::SystemNetwork;
use snapdisk_security::{TlsNetwork, load_api_credentials};

use crate::error::Result;

#[derive(Clone)]
pub struct ClusterAccess {
    pub api: Vec<String>,
    pub api_timeout: Duration,
    pub credentials: Option<PathBuf>,
    tls_network: OnceLock<TlsNetwork>,
}

impl ClusterAccess {
    pub fn new(api: Vec<String>, api_timeout: Duration, credentials: Option<PathBuf>) -> Self {
        Self { api, api_timeout, credentials, tls_network: OnceLock::new() }
    }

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
}
