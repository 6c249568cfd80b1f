//! Both ends of the control socket through which a gateway is reloaded.
//!
//! A connection carries one command byte, and then the reply: `ok`, and an error message if the
//! command has failed. A successful reload closes it with `exec`.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::time::{sleep, timeout};

use crate::error::{HostError, IoContext, Result};
use crate::state::{StateDirectory, StateRoot, get_control_path};

const RELOAD_COMMAND: u8 = b'R';
const PING_COMMAND: u8 = b'P';
const ACKNOWLEDGEMENT: &str = "ok";
const RELOAD_TIMEOUT: Duration = Duration::from_secs(60);
const COMMAND_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(10);

/// Reloads the running gateways of `target`, or all that can resume. Returns their targets.
pub async fn reload_gateways(state: &StateRoot, target: Option<&str>) -> Result<Vec<String>> {
    let (mut targets, mut failures) = (Vec::new(), Vec::new());
    for path in state.list_directories()? {
        let Ok(record) = StateDirectory::read_record(&path) else { continue };
        let is_selected = target.map_or(record.gateway.is_some(), |it| it == record.target);
        if !is_selected || !StateDirectory::is_in_use(&path).unwrap_or(false) {
            continue;
        }
        let result = timeout(RELOAD_TIMEOUT, reload_gateway(&path)).await;
        match result.unwrap_or(Err(HostError::ReloadTimeout(RELOAD_TIMEOUT))) {
            Ok(()) => targets.push(record.target),
            Err(error) => failures.push((record.target, error)),
        }
    }
    HostError::check_batch("reload", failures)?;
    if let Some(target) = target.filter(|_| targets.is_empty()) {
        return Err(HostError::NoRunningGateway(target.to_owned()));
    }
    Ok(targets)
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
        loop {
            match self.accept_command().await {
                Ok((RELOAD_COMMAND, stream)) => return ReloadRequest(stream),
                Ok(_) => {}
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
