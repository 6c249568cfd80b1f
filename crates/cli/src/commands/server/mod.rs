//! `snapdisk server`.

mod backup_connector;
mod copy_positions;
mod memory_monitor;
mod revocations;
mod settings;
mod state_file;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::CommandFactory;
use clap::parser::ValueSource;
use futures::FutureExt;
use futures::future::join_all;
use snapdisk_runtime::system::{
    FileDisk, SystemDurableFile, SystemNetwork, create_runtime, record_process_start,
    reserve_threads,
};
use snapdisk_runtime::{Disk, DurableFile, Network};
use snapdisk_security::ServerCredentials;
use snapdisk_server::http::serve_api;
use snapdisk_server::{Environment, Server, ServerConfig};
use snapdisk_store::{Store, StoreConfig, connect_shards, has_key_write_limit, open_backend};
use tokio::net::TcpSocket;

use self::backup_connector::{S3Connector, refuse_backup_location};
use self::copy_positions::{follow_copy_position, load_copy_positions, save_copy_position};
use self::memory_monitor::MemoryMonitor;
use self::revocations::RevocationFile;
use self::settings::Settings;
use crate::client::ClientOptions;
use crate::process::{
    TerminationSignals, bind_socket, extend_start_timeout, notify_ready, raise_file_limit,
    start_logging,
};

const KEY_WRITE_INTERVAL: Duration = Duration::from_secs(1);
/// The default on a store that allows one write a second to a key. A lease has three renewals.
const KEY_WRITE_LIMIT_LEASE_DURATION: Duration = Duration::from_millis(3600);
/// Holds a burst of connections, such as that of thousands of concurrent forks.
const LISTEN_BACKLOG: u32 = 4096;

/// Serve volumes over NBD; servers that name the same store form a cluster
///
/// Takes the store's credentials from the standard AWS variables. SIGTERM or Ctrl-C moves its
/// volumes to other servers and exits; a second signal exits at once.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  snapdisk server --store s3://my-bucket/disks --nbd-listen 127.0.0.1:10809 --api-listen 127.0.0.1:10808
  snapdisk server --config /etc/snapdisk/server.toml --credentials /etc/snapdisk/credentials")]
pub struct Arguments {
    /// A TOML file whose keys are these options, with underscores; the command line overrides it
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    settings: Settings,
}

pub async fn run(arguments: Arguments, options: &ClientOptions) -> Result<()> {
    let mut settings = arguments.settings.merge_file(arguments.config.as_deref())?;
    settings.credentials = select_credentials(options, settings.credentials)?;
    start_logging(settings.log_format.unwrap_or_default());
    raise_file_limit()?;
    reserve_threads().await;
    let shards = connect_shards(&settings.create_s3_config()?)?;
    let credentials = load_credentials(&settings)?;
    // The sockets listen only once the server can answer: until then a peer gets a quick refusal.
    let nbd_socket =
        bind_listen_address("--nbd-listen", settings.nbd_listen.as_deref(), &settings).await?;
    let api_socket =
        bind_listen_address("--api-listen", settings.api_listen.as_deref(), &settings).await?;
    let api_address = api_socket.local_addr()?;
    let mut config = settings.create_server_config(nbd_socket.local_addr()?)?;
    if let Some(credentials) = &credentials {
        credentials.check_not_self_revocation(&config.revoked_credentials)?;
    }
    let memory_monitor = MemoryMonitor::new(&config)?;
    let disk = open_cache(&settings, &config)?;
    let replica_file = open_replica_file(&settings)?;
    let (name, nbd_address) = (config.name.clone(), config.nbd_address.clone());

    let runtime = create_runtime();
    let confirmation = settings.store_confirmation.as_deref();
    let open_store = async {
        let limit_tests = join_all(shards.iter().map(|it| has_key_write_limit(&runtime, it)));
        tokio::try_join!(open_backend(&runtime, shards.clone(), confirmation), limit_tests.map(Ok))
    };
    let (backend, key_write_limits) = extend_start_timeout(open_store).await?;
    let store = Store::new(runtime.clone(), backend.clone(), StoreConfig::default());
    extend_start_timeout(refuse_backup_location(&store)).await?;
    config.engine.key_write_interval =
        key_write_limits.contains(&true).then_some(KEY_WRITE_INTERVAL);
    if key_write_limits.contains(&true) && settings.lease_duration.is_none() {
        let lease_duration = KEY_WRITE_LIMIT_LEASE_DURATION;
        tracing::info!(?lease_duration, "the store limits the rate of writes to one key");
        config.engine.lease_duration = lease_duration;
    }
    config.cluster.copy_confirmation = settings.store_confirmation.clone();
    let cache_directory = find_cache_directory(&settings, &name);
    if let Some(directory) = &cache_directory {
        config.cluster.known_copy_positions = load_copy_positions(directory).await;
    }
    let mut revocation_file = None;
    if let Some((credentials, directory)) = credentials.clone().zip(cache_directory.clone()) {
        let file = RevocationFile { directory, credentials, store };
        config.revoked_credentials.extend(file.load_names().await?);
        revocation_file = Some(file);
    }
    let network: Arc<dyn Network> = match &credentials {
        Some(credentials) => Arc::new(credentials.network.clone()),
        None => Arc::new(SystemNetwork),
    };
    let listener = Arc::new(nbd_socket.listen(LISTEN_BACKLOG).context("cannot use --nbd-listen")?);
    let api_listener = api_socket.listen(LISTEN_BACKLOG).context("cannot use --api-listen")?;
    let authenticator = credentials.clone().map(|credentials| credentials as _);
    if settings.trust_clock.is_some() {
        tracing::warn!("trust_clock is ignored, since peers confirm replies without a clock");
    }
    let environment = Environment {
        runtime: runtime.clone(),
        backend: backend.clone(),
        network,
        listener,
        authenticator,
        disk,
        replica_file,
        backup_connector: Some(Arc::new(S3Connector::from_environment(
            settings.create_s3_config()?,
        ))),
    };
    // This can wait for the store, and for the leases of earlier servers.
    let server = extend_start_timeout(Server::start(config, environment)).await?;
    memory_monitor.start_thread(server.clone())?;
    let revocation_task =
        revocation_file.clone().map(|file| runtime.spawn(file.follow_changes(server.clone())));
    let mut signals = TerminationSignals::install()?;
    let position = server.get_copy_position();
    save_copy_position(cache_directory.as_deref(), &server).await;
    let position_task =
        runtime.spawn(follow_copy_position(cache_directory.clone(), server.clone(), position));
    tracing::info!(name, nbd_address, %api_address, has_tls = credentials.is_some(), "serving");
    notify_ready();

    let shut_down = async {
        let outcome = tokio::select! {
            () = signals.wait_for_signal() => Ok(()),
            error = server.wait_for_newer_format() => Err(error),
        };
        tracing::info!("moving the volumes away before exiting");
        let shut_down = async {
            let result = server.shut_down().await;
            drop(position_task);
            save_copy_position(cache_directory.as_deref(), &server).await;
            drop(revocation_task);
            if let Some(file) = &revocation_file {
                file.save_final_names(&server).await;
            }
            result
        };
        tokio::select! {
            result = shut_down => Ok(outcome.and(result)?),
            () = signals.wait_for_signal() => {
                bail!("interrupted while draining; other servers will take the volumes over")
            }
        }
    };
    tokio::select! {
        result = serve_api(server.clone(), backend, credentials, api_listener) => Ok(result?),
        result = shut_down => result,
    }
}

/// Only the flag overrides the file, since the variable is usually set for the client commands.
fn select_credentials(
    options: &ClientOptions,
    in_file: Option<PathBuf>,
) -> Result<Option<PathBuf>> {
    if let Some((variable, in_file)) = options.credentials.as_ref().zip(in_file.as_ref()) {
        let source = super::Cli::command().get_matches().value_source("credentials");
        ensure!(
            source == Some(ValueSource::CommandLine) || variable == in_file,
            "SNAPDISK_CREDENTIALS is {variable:?}, but `credentials` in --config is {in_file:?}; \
             unset the variable, or pass --credentials"
        );
    }
    Ok(options.credentials.clone().or(in_file))
}

fn load_credentials(settings: &Settings) -> Result<Option<Arc<ServerCredentials>>> {
    let Some(directory) = &settings.credentials else { return Ok(None) };
    Ok(Some(Arc::new(ServerCredentials::load(directory)?)))
}

async fn bind_listen_address(
    flag: &str,
    text: Option<&str>,
    settings: &Settings,
) -> Result<TcpSocket> {
    let text =
        text.with_context(|| format!("{flag} is required, on the command line or in --config"))?;
    let socket = bind_socket(text).await.with_context(|| format!("cannot use {flag} {text:?}"))?;
    ensure!(
        socket.local_addr()?.ip().is_loopback()
            || settings.credentials.is_some()
            || settings.insecure == Some(true),
        "{flag} {text} is not a loopback address, so anyone on the network could read and delete \
         volumes; pass --credentials (see `snapdisk credentials create`) or --insecure"
    );
    Ok(socket)
}

fn find_cache_directory(settings: &Settings, server_name: &str) -> Option<PathBuf> {
    settings
        .cache_dir
        .clone()
        .or_else(|| Some(dirs::cache_dir()?.join("snapdisk").join(server_name)))
}

fn open_cache(settings: &Settings, config: &ServerConfig) -> Result<Option<Arc<dyn Disk>>> {
    let directory = find_cache_directory(settings, &config.name);
    if config.object_cache.disk_cache_bytes == 0 {
        if let Some(directory) = directory {
            record_process_in_directory("--cache-dir", &directory, "cache");
            let path = directory.join("cache");
            if path.exists() {
                warn_if_not_shrunk(FileDisk::open(&path).and_then(|disk| disk.limit_size(0)));
            }
        }
        return Ok(None);
    }
    let directory = directory.context("HOME is not set; pass --cache-dir")?;
    let mut disk = open_in_directory("--cache-dir", &directory, "cache", FileDisk::open)?;
    warn_if_not_shrunk(disk.limit_size(config.object_cache.disk_cache_bytes));
    // Different filesystems may be on one device too.
    if settings.replica_dir.is_some() {
        disk.pace_write_back().context("cannot start the write-back thread")?;
    }
    Ok(Some(Arc::new(disk)))
}

/// A failed cache disk must not stop the server.
fn warn_if_not_shrunk(result: io::Result<()>) {
    if let Err(error) = result {
        tracing::warn!(%error, "cannot shrink the cache file to --disk-cache");
    }
}

fn open_replica_file(settings: &Settings) -> Result<Option<Arc<dyn DurableFile>>> {
    let Some(directory) = &settings.replica_dir else {
        ensure!(settings.replica_disk.is_none(), "--replica-disk needs --replica-dir");
        return Ok(None);
    };
    let capacity_bytes = settings.get_replica_disk_bytes()?;
    let open = |path: &Path| SystemDurableFile::open(path, capacity_bytes);
    Ok(Some(Arc::new(open_in_directory("--replica-dir", directory, "replicas", open)?)))
}

/// Lets a later server with the same `directory` prove that this process has exited. A full or damaged
/// disk must not stop the server, since that proof only spares an operator's action.
fn record_process_in_directory(flag: &str, directory: &Path, file_name: &str) {
    let path = directory.join(format!("{file_name}.processes"));
    if let Err(error) =
        std::fs::create_dir_all(directory).and_then(|()| record_process_start(&path))
    {
        tracing::warn!(flag, %error, "cannot record this process in its directory");
    }
}

/// Creates `directory`, which is the value of `flag`, and opens a file in it exclusively.
fn open_in_directory<T>(
    flag: &str,
    directory: &Path,
    file_name: &str,
    open: impl FnOnce(&Path) -> io::Result<T>,
) -> Result<T> {
    let open_files = |()| {
        let file = open(&directory.join(file_name))?;
        record_process_in_directory(flag, directory, file_name);
        Ok(file)
    };
    match std::fs::create_dir_all(directory).and_then(open_files) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
            bail!("another server uses {flag} {}", directory.display())
        }
        result => result.with_context(|| format!("cannot use {flag} {}", directory.display())),
    }
}
