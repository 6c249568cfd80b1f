//! Both ends of the control socket through which a gateway is reloaded.
//!
//! A connection carries one command byte, and then the reply: `ok`, and an error message if the
//! command has failed. A successful reload closes it with `exec`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsFd;
use std::path::Path;
use std::time::Duration;

use rustix::net::SocketAddrUnix;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixSocket, UnixStream};
use tokio::time::{sleep, timeout};

use crate::error::{HostError, IoContext, Result};
use crate::state::{StateDirectory, StateRoot, get_control_path};

const RELOAD_COMMAND: u8 = b'R';
const PING_COMMAND: u8 = b'P';
const ACKNOWLEDGEMENT: &str = "ok";
const RELOAD_TIMEOUT: Duration = Duration::from_secs(60);
const COMMAND_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(10);

/// Which processes [`reload_gateways`] reloads.
#[derive(Clone, Copy)]
pub enum ReloadSelection<'a> {
    /// All agents, and all other gateways that can resume.
    All,
    Agents,
    /// The gateways of a volume or snapshot. An agent reloads its other attachments with them.
    Target(&'a str),
}

/// Returns the targets of the gateways that it has reloaded.
pub async fn reload_gateways(
    state: &StateRoot,
    selection: ReloadSelection<'_>,
) -> Result<Vec<String>> {
    let mut agents = BTreeMap::new();
    let mut processes = Vec::new();
    for path in state.list_agent_directories()? {
        if StateDirectory::is_in_use(&path).unwrap_or(false) {
            agents.extend(find_process_id(&path).map(|pid| (pid, (path, Vec::new()))));
        }
    }
    for path in state.list_directories()? {
        let Ok(record) = StateDirectory::read_record(&path) else { continue };
        let is_selected = match selection {
            ReloadSelection::All => record.gateway.is_some(),
            ReloadSelection::Agents => false,
            ReloadSelection::Target(target) => target == record.target,
        };
        let pid = if agents.is_empty() { None } else { find_process_id(&path) };
        if let Some((_, targets)) = pid.and_then(|pid| agents.get_mut(&pid)) {
            targets.push(record.target);
        } else if is_selected && StateDirectory::is_in_use(&path).unwrap_or(false) {
            processes.push((record.target.clone(), path, vec![record.target]));
        }
    }
    for (pid, (path, targets)) in agents {
        if !matches!(selection, ReloadSelection::Target(name) if !targets.iter().any(|it| it == name))
        {
            processes.push((format!("the agent with pid {pid}"), path, targets));
        }
    }
    let (mut reloaded_targets, mut failures) = (Vec::new(), Vec::new());
    for (name, path, targets) in processes {
        let result = timeout(RELOAD_TIMEOUT, reload_gateway(&path)).await;
        match result.unwrap_or(Err(HostError::ReloadTimeout(RELOAD_TIMEOUT))) {
            Ok(()) => reloaded_targets.extend(targets),
            Err(error) => failures.push((name, error)),
        }
    }
    HostError::check_batch("reload", failures)?;
    match selection {
        ReloadSelection::Target(target) if reloaded_targets.is_empty() => {
            Err(HostError::NoRunningGateway(target.to_owned()))
        }
        _ => Ok(reloaded_targets),
    }
}

/// Returns the process that listens on the control socket of the state directory `path`, unless it
/// is in another PID namespace.
pub(crate) fn find_process_id(path: &Path) -> Option<i32> {
    let directory = File::open(path).ok()?;
    let socket = UnixSocket::new_stream().ok()?;
    // The socket is nonblocking, so a full backlog causes no wait.
    rustix::net::connect(&socket, &SocketAddrUnix::new(get_control_path(&directory)).ok()?).ok()?;
    let stream = std::os::unix::net::UnixStream::from(socket.as_fd().try_clone_to_owned().ok()?);
    UnixStream::from_std(stream).ok()?.peer_cred().ok()?.pid().filter(|&pid| pid != 0)
}

async fn reload_gateway(path: &Path) -> Result<()> {
    let directory = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let send_command = async |command| {
        let mut stream = UnixStream::connect(get_control_path(&directory)).await?;
        stream.write_u8(command).await?;
        let mut reply = String::new();
        stream.read_to_string(&mut reply).await.map(|_| reply)
    };
    // The old program reads no command after the first, so the new one answers the second.
    for command in [RELOAD_COMMAND, PING_COMMAND] {
        let reply = loop {
            if !path.exists() {
                return Err(HostError::EndedDuringReload);
            }
            // An agent's directory has no record, and is not locked during the `exec`.
            if StateDirectory::read_record(path).is_ok()
                && StateDirectory::is_in_use(path).is_ok_and(|is_in_use| !is_in_use)
            {
                return Err(HostError::ExitedDuringReload);
            }
            match send_command(command).await {
                Ok(reply) if !reply.is_empty() => break reply,
                _ => sleep(RETRY_DELAY).await,
            }
        };
        if reply != ACKNOWLEDGEMENT {
            return Err(HostError::ReloadRefused(reply.trim_start_matches(ACKNOWLEDGEMENT).into()));
        }
    }
    Ok(())
}

/// Returns true if the gateway with the state directory `path` answers, or is stopped by a signal.
/// One that has been killed does neither, although it holds its lock until it has exited.
pub async fn is_gateway_alive(path: &Path) -> io::Result<bool> {
    let directory = File::open(path)?;
    let mut stream = UnixStream::connect(get_control_path(&directory)).await?;
    let read_state = |pid| Some(procfs::process::Process::new(pid).ok()?.stat().ok()?.state);
    if let Some('T' | 't') = stream.peer_cred()?.pid().and_then(read_state) {
        return Ok(true);
    }
    stream.write_u8(PING_COMMAND).await?;
    Ok(stream.read_u8().await.is_ok())
}

pub struct ControlSocket(UnixListener);

impl ControlSocket {
    pub fn bind(directory: &StateDirectory) -> Result<Self> {
        let _ = fs::remove_file(directory.get_control_path());
        let listener = UnixListener::bind(directory.get_control_path());
        listener
            .map(Self)
            .with_context(|| format!("cannot listen in {}", directory.get_path().display()))
    }

    pub async fn accept_reload(&self) -> ReloadRequest {
        self.accept_reload_after(None).await
    }

    /// The first ping gets `failure`, which fails the `snapdisk reload` that has started this program.
    pub async fn accept_reload_after(&self, mut failure: Option<HostError>) -> ReloadRequest {
        loop {
            match self.accept_command().await {
                Ok((RELOAD_COMMAND, stream)) => return ReloadRequest(stream),
                Ok((_, stream)) => {
                    drop(failure.take().map(|it| stream.try_write(it.to_string().as_bytes())))
                }
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    }

    async fn accept_command(&self) -> io::Result<(u8, UnixStream)> {
        let (mut stream, _) = self.0.accept().await?;
        let command = timeout(COMMAND_TIMEOUT, stream.read_u8()).await??;
        stream.write_all(ACKNOWLEDGEMENT.as_bytes()).await?;
        Ok((command, stream))
    }
}

/// Keep it until `exec`, since its end reports success.
pub struct ReloadRequest(UnixStream);

impl ReloadRequest {
    pub fn report_failure(self, error: &HostError) {
        tracing::error!("the reload failed, so this program continues: {error}");
        let _ = self.0.try_write(format!("{error}").as_bytes());
    }
}
