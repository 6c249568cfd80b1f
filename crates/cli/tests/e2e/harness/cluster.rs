//! A store and its servers.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use serde_json::Value;
use snapdisk_api::client::{Client, ClientConfig};
use snapdisk_api::{ApiCredentials, CreateVolumeRequest, VolumeInfo};
use snapdisk_security::load_api_credentials;
use tempfile::TempDir;

use super::process::create_program_command;
use super::{
    CommandOutput, PortRange, Process, create_http_client, create_https_client,
    create_snapdisk_command, get_repository, run_command, wait_until,
};

const ADMIN_DIRECTORY: &str = "pki/admin";

pub struct ClusterOptions {
    pub server_count: usize,
    pub store_latency: Duration,
    /// Keeps the objects in [`Cluster::get_store_directory`] instead of in memory.
    pub is_store_on_disk: bool,
    /// Turns on TLS and authentication, with credentials in `pki` in [`Cluster::get_directory`].
    pub has_credentials: bool,
    /// Gives each server a replica directory and its own failure domain.
    pub has_replicas: bool,
    /// Appended to each server's command line.
    pub server_arguments: Vec<String>,
    /// The content of each server's configuration file.
    pub server_config: String,
    /// Added to each server's environment.
    pub server_variables: Vec<(&'static str, &'static str)>,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self {
            server_count: 1,
            store_latency: Duration::from_millis(2),
            is_store_on_disk: false,
            has_credentials: false,
            has_replicas: false,
            server_arguments: Vec::new(),
            server_config: String::new(),
            server_variables: Vec::new(),
        }
    }
}

pub struct ServerProcess {
    pub process: Process,
    pub name: String,
    /// `HOST:PORT`.
    pub nbd_address: String,
    /// `http://HOST:PORT`, or with credentials `https://HOST:PORT`.
    pub api_url: String,
    pub cache_directory: PathBuf,
    admin: Option<ApiCredentials>,
    _ports: PortRange,
}

impl ServerProcess {
    pub fn get_uri(&self, export_name: &str) -> String {
        format!("nbd://{}/{export_name}", self.nbd_address)
    }

    /// Returns a client that calls this server only.
    pub fn create_client(&self) -> Client {
        create_api_client(vec![self.api_url.clone()], self.admin.clone())
    }

    /// Returns a client that trusts the server, but has no token.
    pub fn create_http_client(&self) -> reqwest::Client {
        create_https_client(self.admin.as_ref().map(|admin| &*admin.authority_certificate_pem))
    }

    pub async fn wait_until_ready(&mut self) {
        self.process
            .wait_for_http_success(&self.create_http_client(), &format!("{}/healthz", self.api_url))
            .await;
    }

    pub async fn wait_for_replica_set(&self) {
        wait_until("the server has a replica set", async || {
            let mut servers = self.create_client().get_status().await.unwrap().servers.into_iter();
            let status = servers.find(|server| server.name == self.name);
            status
                .and_then(|status| status.replication)
                .is_some_and(|status| status.peers.len() == 2)
        })
        .await;
    }

    /// Kills the server if it runs, and starts it again with the same name, ports and cache.
    pub async fn restart(&mut self) {
        self.process.respawn();
        self.wait_until_ready().await;
    }

    /// Kills the server if it runs, and deletes its disk cache.
    pub fn wipe(&mut self) {
        self.process.kill();
        fs::remove_dir_all(&self.cache_directory).unwrap();
    }

    /// Returns the Prometheus text of `/metrics`.
    pub async fn get_metrics(&self) -> String {
        let mut request = self.create_http_client().get(format!("{}/metrics", self.api_url));
        if let Some(admin) = &self.admin {
            request = request.bearer_auth(&admin.bearer_token);
        }
        request.send().await.unwrap().error_for_status().unwrap().text().await.unwrap()
    }
}

pub struct Cluster {
    pub servers: Vec<ServerProcess>,
    pub store: Process,
    /// `http://HOST:PORT`. The bucket is [`Cluster::STORE`].
    pub store_url: String,
    options: ClusterOptions,
    directory: TempDir,
    _ports: PortRange,
}

impl Cluster {
    pub const STORE: &str = "s3://test";

    pub async fn start(server_count: usize) -> Self {
        Self::start_with_options(ClusterOptions { server_count, ..Default::default() }).await
    }

    /// Returns once every server is ready.
    pub async fn start_with_options(options: ClusterOptions) -> Self {
        let directory = TempDir::new().unwrap();
        fs::write(directory.path().join("server.toml"), &options.server_config).unwrap();
        let ports = PortRange::reserve();
        let address = ports.get_address(0);
        let latency = humantime::format_duration(options.store_latency).to_string();
        let mut command =
            create_snapdisk_command(&["store", "--listen", &address, "--latency", &latency]);
        if options.is_store_on_disk {
            command.arg("--data-dir").arg(directory.path().join("store"));
        } else {
            command.arg("--in-memory");
        }
        let store = Process::spawn("store", command);
        let store_url = format!("http://{address}");
        let mut cluster =
            Self { servers: Vec::new(), store, store_url, options, directory, _ports: ports };
        if cluster.options.has_credentials {
            cluster.run_cli("credentials create pki").await.expect_success();
        }
        cluster.wait_for_store().await;
        for _ in 0..cluster.options.server_count {
            cluster.spawn_server(None);
        }
        for server in &mut cluster.servers {
            server.wait_until_ready().await;
        }
        cluster
    }

    /// Returns the new server once it is ready.
    pub async fn add_server(&mut self) -> &mut ServerProcess {
        self.add_server_of_release(None).await
    }

    /// `release` names a binary of `scripts/build-previous-release`. `None` is this build.
    pub async fn add_server_of_release(&mut self, release: Option<&str>) -> &mut ServerProcess {
        let server = self.spawn_server(release);
        server.wait_until_ready().await;
        server
    }

    fn spawn_server(&mut self, release: Option<&str>) -> &mut ServerProcess {
        let name = format!("server-{}", self.servers.len());
        let ports = PortRange::reserve();
        let [nbd_address, api_address] = [0, 1].map(|index| ports.get_address(index));
        let cache_directory = self.get_directory().join(&name);
        let arguments = ["server", "--name", &name];
        let mut command = match release {
            Some(release) => create_program_command(
                &get_repository().join("target/test-tools/bin").join(release),
                &arguments,
            ),
            None => create_snapdisk_command(&arguments),
        };
        command
            .args(["--store", Self::STORE, "--store-endpoint", &self.store_url])
            .args(["--nbd-listen", &nbd_address, "--api-listen", &api_address])
            .arg("--cache-dir")
            .arg(&cache_directory)
            .arg("--config")
            .arg(self.get_directory().join("server.toml"))
            .args(&self.options.server_arguments)
            .envs(self.options.server_variables.clone());
        if self.options.has_credentials {
            command.arg("--credentials").arg(self.get_directory().join("pki/server"));
        }
        if self.options.has_replicas {
            command.args(["--failure-domain", &name, "--replica-disk", "256MiB", "--replica-dir"]);
            command.arg(self.get_replica_directory(self.servers.len()));
        }
        let process = Process::spawn(&name, command);
        let admin = self.load_admin_credentials();
        let api_url = format!("{}://{api_address}", if admin.is_some() { "https" } else { "http" });
        self.servers.push_mut(ServerProcess {
            process,
            name,
            nbd_address,
            api_url,
            cache_directory,
            admin,
            _ports: ports,
        })
    }

    fn load_admin_credentials(&self) -> Option<ApiCredentials> {
        let load = || load_api_credentials(&self.get_directory().join(ADMIN_DIRECTORY)).unwrap();
        self.options.has_credentials.then(load)
    }

    /// Returns a temporary directory, which tests may also use.
    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_replica_directory(&self, server_index: usize) -> PathBuf {
        self.get_directory().join(format!("replicas-{server_index}"))
    }

    pub fn get_store_directory(&self) -> PathBuf {
        self.get_directory().join("store")
    }

    pub async fn restart_store(&mut self) {
        self.store.respawn();
        self.wait_for_store().await;
    }

    async fn wait_for_store(&mut self) {
        self.store
            .wait_for_http_success(
                &create_http_client(),
                &format!("{}/_admin/stats", self.store_url),
            )
            .await;
    }

    pub async fn get_store_statistics(&self) -> Value {
        let request = create_http_client().get(format!("{}/_admin/stats", self.store_url));
        request.send().await.unwrap().json().await.unwrap()
    }

    pub async fn set_store_faults(&self, faults: Value) {
        let request = create_http_client().put(format!("{}/_admin/faults", self.store_url));
        let response = request.json(&faults).send().await.unwrap();
        assert!(response.status().is_success(), "{faults}: {}", response.text().await.unwrap());
    }

    pub fn get_api_urls(&self) -> Vec<String> {
        self.servers.iter().map(|server| server.api_url.clone()).collect()
    }

    /// Returns a client that calls any server that answers.
    pub fn create_client(&self) -> Client {
        create_api_client(self.get_api_urls(), self.load_admin_credentials())
    }

    pub async fn create_volume(&self, name: &str, size_bytes: u64) -> VolumeInfo {
        let request =
            CreateVolumeRequest { name: name.to_owned(), size_bytes, ..Default::default() };
        self.create_client().create_volume(&request).await.unwrap()
    }

    /// Returns the index in `servers` of the volume's owner.
    pub async fn find_owner(&self, volume: &str) -> Option<usize> {
        let owner = self.create_client().get_volume(volume).await.unwrap().owner?;
        self.servers.iter().position(|server| server.name == owner)
    }

    /// Returns a `snapdisk` command that uses this cluster and runs in its directory.
    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = create_snapdisk_command(arguments);
        command
            .env("SNAPDISK_STATE_DIR", self.get_directory().join("state"))
            .env("SNAPDISK_RECORD_DIR", self.get_directory().join("records"))
            .env("SNAPDISK_API", self.get_api_urls().join(","))
            .current_dir(self.get_directory());
        command.envs(
            self.options.has_credentials.then_some(("SNAPDISK_CREDENTIALS", ADMIN_DIRECTORY)),
        );
        command
    }

    /// Runs `snapdisk` with the words of `command_line`.
    pub async fn run_cli(&self, command_line: &str) -> CommandOutput {
        run_command(self.create_command(&command_line.split_whitespace().collect::<Vec<_>>())).await
    }

    /// Like [`Cluster::run_cli`], but adds `--json` and requires success.
    pub async fn run_cli_json(&self, command_line: &str) -> Value {
        let output = self.run_cli(&format!("{command_line} --json")).await.expect_success();
        serde_json::from_str(&output).unwrap()
    }
}

fn create_api_client(endpoints: Vec<String>, credentials: Option<ApiCredentials>) -> Client {
    Client::new(ClientConfig { credentials, ..ClientConfig::new(endpoints) }).unwrap()
}
