//! A process that can be restarted on the same ports.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::net::TcpSocket;
use tokio::process::Child;
use tokio::time::{sleep, timeout};

use crate::process::Launcher;

const START_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A socket that is bound but never listens, so that no other program is assigned its port.
pub struct ReservedPort {
    pub address: SocketAddr,
    _socket: TcpSocket,
}

impl ReservedPort {
    pub fn reserve() -> Result<Self> {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        Ok(Self { address: socket.local_addr()?, _socket: socket })
    }
}

pub struct Service<'a> {
    pub name: String,
    pub child: Child,
    launcher: &'a Launcher,
    arguments: Vec<String>,
    health_url: String,
}

impl<'a> Service<'a> {
    pub async fn start(
        launcher: &'a Launcher,
        name: &str,
        arguments: &[&str],
        health_url: String,
    ) -> Result<Self> {
        let child = launcher.spawn_process(name, arguments)?;
        let arguments = arguments.iter().map(|&argument| argument.to_owned()).collect();
        let mut service = Self { name: name.to_owned(), child, launcher, arguments, health_url };
        ensure!(service.wait_until_ready().await?, "{name} exited at start; see {name}.log");
        Ok(service)
    }

    /// A server refuses to start while the store fails, so this retries, as systemd would.
    pub async fn restart(&mut self) -> Result<()> {
        let name = self.name.clone();
        let restart = async {
            loop {
                let arguments: Vec<_> = self.arguments.iter().map(String::as_str).collect();
                self.child = self.launcher.spawn_process(&self.name, &arguments)?;
                if self.wait_until_ready().await? {
                    return Ok(());
                }
                tracing::warn!(self.name, "exited at start");
            }
        };
        let result = timeout(START_TIMEOUT, restart).await;
        result.with_context(|| format!("{name} did not restart within {START_TIMEOUT:?}"))?
    }

    /// Returns false if the process exits first.
    pub async fn wait_until_ready(&mut self) -> Result<bool> {
        let client = create_http_client()?;
        let poll = async {
            let probe = || client.get(&self.health_url).send();
            while !probe().await.is_ok_and(|response| response.status().is_success()) {
                sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            _ = self.child.wait() => Ok(false),
            result = timeout(START_TIMEOUT, poll) => result.map(|()| true).with_context(|| {
                format!("{} was not ready within {START_TIMEOUT:?}", self.name)
            }),
        }
    }

    pub fn check_running(&mut self) -> Result<()> {
        match self.child.try_wait()? {
            Some(status) => bail!("{} exited by itself ({status})", self.name),
            None => Ok(()),
        }
    }
}

pub fn create_http_client() -> Result<reqwest::Client> {
    Ok(reqwest::Client::builder().no_proxy().tls_certs_only([]).build()?)
}
