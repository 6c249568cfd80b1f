//! `snapdisk dev`: a store and several servers, as separate processes on loopback.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::{join_all, select_all};
use tokio::process::{Child, Command};
use tokio::time::sleep;

use crate::output::{format_table, print_notice};
use crate::process::{TerminationSignals, kill_with_parent, stop_child};

// These two determine `DEFAULT_API_URLS` of the client commands.
const DEFAULT_BASE_PORT: u16 = 10800;
const DEFAULT_SERVER_COUNT: u16 = 3;
/// Protects nothing: the store listens on loopback only.
const STORE_CREDENTIAL: &str = "snapdisk-dev";
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Start a local store and servers, to try snapdisk out
///
/// Data is kept between runs. A server that is killed stays down, so that you can watch a failover.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  snapdisk dev\n  snapdisk dev --servers 5 --store-latency 0ms")]
pub struct Arguments {
    /// The number of servers
    #[arg(long, default_value_t = DEFAULT_SERVER_COUNT, value_parser = clap::value_parser!(u16).range(1..=1000))]
    servers: u16,
    /// The directory for objects, replicas, caches and logs [default: ~/.local/share/snapdisk/dev]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// The store's port; server N uses PORT+2N-1 for NBD and PORT+2N for its API
    #[arg(long, value_name = "PORT", default_value_t = DEFAULT_BASE_PORT, value_parser = clap::value_parser!(u16).range(1..))]
    base_port: u16,
    /// The latency that the store adds to each request
    #[arg(long, value_name = "DURATION", default_value = "50ms")]
    store_latency: humantime::Duration,
    /// Passed to each server, so that new tenants are encrypted
    #[arg(long, value_name = "FILE")]
    master_key: Vec<PathBuf>,
}

impl Arguments {
    fn get_address(&self, port_offset: u16) -> String {
        SocketAddr::from((Ipv4Addr::LOCALHOST, self.base_port + port_offset)).to_string()
    }

    fn get_nbd_address(&self, server_number: u16) -> String {
        self.get_address(2 * server_number - 1)
    }

    fn get_api_address(&self, server_number: u16) -> String {
        self.get_address(2 * server_number)
    }

    /// Otherwise a readiness probe could be answered by another process.
    fn check_ports(&self) -> Result<()> {
        let last_port = self.base_port.checked_add(2 * self.servers).with_context(|| {
            format!(
                "--base-port {} leaves too few ports for {} servers",
                self.base_port, self.servers
            )
        })?;
        for port in self.base_port..=last_port {
            TcpListener::bind((Ipv4Addr::LOCALHOST, port)).with_context(|| {
                format!("cannot listen on port {port}; is `snapdisk dev` running already? (--base-port selects other ports)")
            })?;
        }
        Ok(())
    }
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let mut signals = TerminationSignals::install()?;
    arguments.check_ports()?;
    let directory = match &arguments.data_dir {
        Some(directory) => directory.clone(),
        None => dirs::data_dir().context("HOME is not set; pass --data-dir")?.join("snapdisk/dev"),
    };
    let _lock = lock_directory(&directory)?;

    let mut store = spawn_store(&arguments, &directory)?;
    let mut servers = Vec::new();
    let result = tokio::select! {
        result = supervise(&arguments, &directory, &mut store, &mut servers) => result,
        () = signals.wait_for_signal() => Ok(()),
    };
    // The servers need the store to checkpoint. A second signal skips the wait.
    if store.child.id().is_some() {
        tokio::select! {
            _ = join_all(servers.iter_mut().map(Service::stop)) => {}
            () = signals.wait_for_signal() => {}
        }
    }
    join_all(servers.iter_mut().map(|server| server.child.kill())).await;
    store.stop().await;
    result
}

fn lock_directory(directory: &Path) -> Result<File> {
    let describe_error = || format!("cannot use the data directory {}", directory.display());
    fs::create_dir_all(directory).with_context(describe_error)?;
    let lock = File::create(directory.join("lock")).with_context(describe_error)?;
    lock.try_lock().context("another `snapdisk dev` uses it").with_context(describe_error)?;
    Ok(lock)
}

/// Starts the servers and reports their exits. Returns only on failure.
async fn supervise(
    arguments: &Arguments,
    directory: &Path,
    store: &mut Service,
    servers: &mut Vec<Service>,
) -> Result<()> {
    store.wait_until_ready(&format!("http://{}/_admin/stats", arguments.get_address(0))).await?;
    for number in 1..=arguments.servers {
        servers.push(spawn_server(arguments, directory, number)?);
    }
    for (number, server) in (1..).zip(servers.iter_mut()) {
        server
            .wait_until_ready(&format!("http://{}/healthz", arguments.get_api_address(number)))
            .await?;
    }
    print_notice(&format_instructions(arguments, directory, store, servers));

    let mut exits: Vec<_> = [store]
        .into_iter()
        .chain(servers)
        .map(|service| Box::pin(async move { (service.child.wait().await, service) }))
        .collect();
    loop {
        let ((status, service), index, remaining) = select_all(exits).await;
        if index == 0 {
            bail!(service.describe_exit(status?));
        }
        print_notice(&format!("{} exited ({}) and stays down.", service.name, status?));
        exits = remaining;
    }
}

fn spawn_store(arguments: &Arguments, directory: &Path) -> Result<Service> {
    let flags: [(_, &dyn AsRef<OsStr>); _] = [
        ("--listen", &arguments.get_address(0)),
        ("--data-dir", &directory.join("store")),
        ("--latency", &arguments.store_latency.to_string()),
    ];
    Service::spawn("store", "store", &flags, directory)
}

fn spawn_server(arguments: &Arguments, directory: &Path, number: u16) -> Result<Service> {
    let name = format!("server-{number}");
    let flags: [(_, &dyn AsRef<OsStr>); _] = [
        ("--name", &name),
        ("--store", &"s3://snapdisk"),
        ("--store-endpoint", &format!("http://{}", arguments.get_address(0))),
        ("--nbd-listen", &arguments.get_nbd_address(number)),
        ("--api-listen", &arguments.get_api_address(number)),
        ("--cache-dir", &directory.join(&name)),
        ("--replica-dir", &directory.join(format!("{name}-replicas"))),
        ("--replica-disk", &"256MiB"),
        ("--failure-domain", &name),
    ];
    let keys = arguments.master_key.iter().map(|path| ("--master-key", path as &dyn AsRef<OsStr>));
    Service::spawn(&name, "server", &Vec::from_iter(flags.into_iter().chain(keys)), directory)
}

fn format_instructions(
    arguments: &Arguments,
    directory: &Path,
    store: &Service,
    servers: &[Service],
) -> String {
    let get_api_url = |number| format!("http://{}", arguments.get_api_address(number));
    let store_url = format!("http://{}", arguments.get_address(0));
    let store_row = [store.name.clone(), store.pid.to_string(), "-".to_owned(), store_url];
    let server_rows = (1..).zip(servers).map(|(number, server)| {
        let nbd_uri = format!("nbd://{}", arguments.get_nbd_address(number));
        [server.name.clone(), server.pid.to_string(), nbd_uri, get_api_url(number)]
    });
    let table =
        format_table(["PROCESS", "PID", "NBD", "HTTP"], [store_row].into_iter().chain(server_rows));
    let api_urls = (1..=arguments.servers).map(get_api_url).collect::<Vec<_>>().join(",");
    // As typed, so that the commands work also when the binary is not on PATH.
    let program = std::env::args_os().next().unwrap_or_default();
    let program = program.display();
    format!(
        "{table}

Data and logs are in {directory}. In another terminal:

  export SNAPDISK_API={api_urls}
  {program} volume create demo --size 20GiB      # --durability replicated for fast flushes
  {program} attach demo                          # as root; prints /dev/nbdN
  {program} attach demo --socket /tmp/demo.sock  # or without the NBD driver
  {program} volume show demo                     # names the owner; kill it to watch a failover

Ready. Press Ctrl-C to stop.",
        directory = directory.display()
    )
}

/// A child process, which never outlives this one.
struct Service {
    name: String,
    pid: u32,
    child: Child,
    log_path: PathBuf,
}

impl Service {
    fn spawn(
        name: &str,
        subcommand: &str,
        flags: &[(&str, &dyn AsRef<OsStr>)],
        directory: &Path,
    ) -> Result<Self> {
        let log_path = directory.join(format!("{name}.log"));
        let log = File::create(&log_path)
            .with_context(|| format!("cannot create {}", log_path.display()))?;
        let mut command = Command::new(std::env::current_exe()?);
        command.arg(subcommand);
        for (flag, value) in flags {
            command.arg(flag).arg(value);
        }
        // The user's own AWS settings must not apply to the local store.
        for (key, _) in
            std::env::vars_os().filter(|(key, _)| key.as_encoded_bytes().starts_with(b"AWS_"))
        {
            command.env_remove(key);
        }
        command
            .env_remove("SNAPDISK_CREDENTIALS")
            .env_remove("NOTIFY_SOCKET")
            .env("AWS_ACCESS_KEY_ID", STORE_CREDENTIAL)
            .env("AWS_SECRET_ACCESS_KEY", STORE_CREDENTIAL)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            // Keeps Ctrl-C from the child, so that the store can be stopped last.
            .process_group(0);
        kill_with_parent(&mut command);
        let child = command.spawn().with_context(|| format!("cannot start {name}"))?;
        let pid = child.id().context("a new child process has no identifier")?;
        Ok(Self { name: name.to_owned(), pid, child, log_path })
    }

    async fn wait_until_ready(&mut self, url: &str) -> Result<()> {
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build()?;
        while !client.get(url).send().await.is_ok_and(|response| response.status().is_success()) {
            if let Some(status) = self.child.try_wait()? {
                bail!(self.describe_exit(status));
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    fn describe_exit(&self, status: ExitStatus) -> String {
        let log = fs::read_to_string(&self.log_path).unwrap_or_default();
        let last_line = log.lines().next_back().unwrap_or_default();
        format!(
            "{} exited ({status}); {} ends with: {last_line}",
            self.name,
            self.log_path.display()
        )
    }

    async fn stop(&mut self) {
        stop_child(&mut self.child).await;
    }
}
