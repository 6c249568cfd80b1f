//! `snapdisk reload`, and the gateway's end of its control socket.
//!
//! A connection carries one command byte, and then the reply: `ok`, or an error message.

use std::ffi::OsString;
use std::fs::{self, File};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, io};

use anyhow::{Context, Result, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::time::{sleep, timeout};

use crate::attachment_state::{STATE_VERSION, StateDirectory, StateOptions, get_control_path};
use crate::client::ClientOptions;
use crate::output::print_line;

const RELOAD_COMMAND: u8 = b'R';
const PING_COMMAND: u8 = b'P';
const SUCCESS_REPLY: &str = "ok";
/// Names the state directory of the replaced program, whose socket is the standard input.
const INHERITED_STATE_VARIABLE: &str = "SNAPDISK_INHERITED_STATE";
const RELOAD_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(10);

/// Replace this host's gateways with the installed executable, while their volumes stay mounted
#[derive(clap::Args)]
pub struct Arguments {
    /// Only the gateways of this volume or snapshot [default: all]
    #[arg(value_name = "NAME[@SNAPSHOT]")]
    target: Option<String>,
    #[command(flatten)]
    state: StateOptions,
    /// Only print the version of the state that this executable can resume
    #[arg(long, hide = true)]
    print_state_version: bool,
}

pub async fn run(arguments: Arguments, options: &ClientOptions) -> Result<()> {
    if arguments.print_state_version {
        return print_line(&STATE_VERSION.to_string());
    }
    let (mut targets, mut errors) = (Vec::new(), Vec::new());
    for path in arguments.state.list_directories()? {
        let Ok(record) = StateDirectory::read_record(&path) else { continue };
        let is_selected =
            arguments.target.as_ref().map_or(record.gateway.is_some(), |it| *it == record.target);
        if !is_selected || !matches!(StateDirectory::try_lock(&path), Ok(None)) {
            continue;
        }
        let result = timeout(RELOAD_TIMEOUT, reload_gateway(&path)).await;
        match result.with_context(|| format!("no reply within {RELOAD_TIMEOUT:?}")).flatten() {
            Ok(()) => targets.push(record.target),
            Err(error) => errors.push(format!("cannot reload {}: {error:#}", record.target)),
        }
    }
    ensure!(errors.is_empty(), "{}", errors.join("\n"));
    if let Some(target) = &arguments.target {
        ensure!(!targets.is_empty(), "no gateway of {target} is running on this host");
    }
    options.print(&targets, |targets| format!("Gateways reloaded: {}.", targets.len()))
}

async fn reload_gateway(path: &Path) -> Result<()> {
    let directory = File::open(path)?;
    let send_command = async |command| {
        let mut stream = UnixStream::connect(get_control_path(&directory)).await?;
        stream.write_u8(command).await?;
        let mut reply = String::new();
        stream.read_to_string(&mut reply).await.map(|_| reply)
    };
    // The old program reads no command after the first, so the new one answers the second.
    for command in [RELOAD_COMMAND, PING_COMMAND] {
        let reply = loop {
            ensure!(path.exists(), "the attachment has ended");
            match send_command(command).await {
                Ok(reply) if !reply.is_empty() => break reply,
                _ => sleep(RETRY_DELAY).await,
            }
        };
        ensure!(reply == SUCCESS_REPLY, "{reply}");
    }
    Ok(())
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

    /// Returns once a reload has been requested, and the installed executable can resume.
    pub async fn wait_for_reload(&self, is_resumable: bool) {
        loop {
            let Ok((stream, _)) = self.0.accept().await else {
                sleep(RETRY_DELAY).await;
                continue;
            };
            if let Ok(Ok(true)) =
                timeout(RELOAD_TIMEOUT, answer_command(stream, is_resumable)).await
            {
                return;
            }
        }
    }
}

/// Returns whether it has accepted a reload.
async fn answer_command(mut stream: UnixStream, is_resumable: bool) -> io::Result<bool> {
    let is_reload = stream.read_u8().await? == RELOAD_COMMAND;
    if is_reload && let Err(error) = check_reload(is_resumable).await {
        return stream.write_all(format!("{error:#}").as_bytes()).await.map(|()| false);
    }
    stream.write_all(SUCCESS_REPLY.as_bytes()).await.map(|()| is_reload)
}

async fn check_reload(is_resumable: bool) -> Result<()> {
    ensure!(is_resumable, "the writes of an --ephemeral attachment end with its process");
    let program = get_program();
    let mut command = tokio::process::Command::new(&program);
    command.args(["reload", "--print-state-version"]).stdin(Stdio::null()).kill_on_drop(true);
    let output = command.output().await.with_context(|| format!("cannot run {program:?}"))?;
    ensure!(
        output.stdout.trim_ascii() == STATE_VERSION.to_string().as_bytes(),
        "{program:?} cannot resume state version {STATE_VERSION}"
    );
    Ok(())
}

/// Unlike `/proc/self/exe`, it names the new file after an upgrade.
fn get_program() -> OsString {
    env::args_os().next().unwrap_or_default()
}

/// Executes the installed program with this process's arguments. Returns only if that fails.
pub fn replace_program(directory: &StateDirectory, socket: OwnedFd) {
    let mut command = Command::new(get_program());
    command.args(env::args_os().skip(1)).env(INHERITED_STATE_VARIABLE, directory.get_path());
    let error = command.stdin(socket).exec();
    tracing::error!(%error, "the reload failed, so this program continues");
}

/// Returns the arguments of [`replace_program`], if that has started this program.
pub fn get_inheritance() -> Option<(OsString, OwnedFd)> {
    Some((env::var_os(INHERITED_STATE_VARIABLE)?, io::stdin().as_fd().try_clone_to_owned().ok()?))
}
