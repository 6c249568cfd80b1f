//! The process of `snapdisk host serve`: its API socket, its signals and its reloads.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rustix::process::Signal;
use snapdisk_attach::kernel::{DeviceError, protect_from_memory_reclaim};
use snapdisk_runtime::system::reserve_gateway_threads;
use tokio::net::UnixListener;

use super::create_device_command;
use super::inheritance::{self, AgentInheritance};
use super::panic_restart::PanicHistory;
use super::signals::PendingSignals;
use crate::agent::{Agent, AgentConfig, DeviceSupport};
use crate::error::{HostError, IoContext, Result};
use crate::reload::ControlSocket;
use crate::socket_file::SocketFile;

/// The writes that SIGTERM has not made durable within this time stay in the state directory.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

/// Resumes the attachments of the previous agent of `listen_path`, and runs `serve_api` until a
/// signal. Call it once, before any thread is started, since threads inherit its settings.
///
/// SIGTERM leaves the attachments to the next agent. SIGINT detaches them.
pub async fn run_agent<F: Future<Output = io::Result<()>>>(
    config: AgentConfig,
    listen_path: &Path,
    serve_api: impl FnOnce(Arc<Agent>, UnixListener) -> F,
) -> Result<()> {
    let missing_capability = match protect_from_memory_reclaim() {
        Err(DeviceError::MissingCapability(name)) => Some(name),
        _ => None,
    };
    let device_support =
        DeviceSupport { missing_capability, create_command: create_device_command };
    let signals = PendingSignals::install()?;
    let (listener, inheritances) = match inheritance::take_agent_inheritance()? {
        Some(AgentInheritance { listener, attachments }) => (Some(listener), attachments),
        None => (None, BTreeMap::new()),
    };
    reserve_gateway_threads().await;
    let agent = Agent::open(config, listen_path, listener.is_some(), device_support).await?;
    let socket = SocketFile::bind(listen_path, listener.as_ref().map(AsFd::as_fd))?;
    drop(listener);
    let control = ControlSocket::bind(agent.get_directory())?;
    let panics = PanicHistory::read_from_environment();
    let suspended_names = panics.list_suspended_attachments();
    panics.restart_on_panic(agent.clone());
    let inherited_names = Vec::from_iter(inheritances.keys().cloned());
    agent.resume_attachments(inheritances, &suspended_names)?;
    let describe = || format!("cannot serve {}", listen_path.display());
    let listener = duplicate_listener(&socket).and_then(|it| UnixListener::from_std(it.into()));
    let serve = serve_api(agent.clone(), listener.with_context(describe)?);
    let run_until_stopped = async {
        let signal = tokio::select! {
            signal = signals.wait_for_signal() => signal,
            never = handle_reloads(&agent, &control, &socket, &inherited_names) => match never {},
        };
        tokio::select! {
            result = stop_agent(&agent, signal) => result,
            _ = signals.wait_for_signal() => Err(HostError::InterruptedDetach),
        }
    };
    tokio::select! {
        result = serve => result.with_context(describe),
        result = run_until_stopped => result,
    }
}

async fn stop_agent(agent: &Agent, signal: Signal) -> Result<()> {
    if signal == Signal::INT {
        return agent.detach_all().await;
    }
    if tokio::time::timeout(FLUSH_TIMEOUT, agent.flush_all()).await.is_err() {
        tracing::warn!(
            "some writes are not durable after {FLUSH_TIMEOUT:?}; the next start saves them"
        );
    }
    tracing::info!("stopping; the attachments wait for the next start");
    Ok(())
}

async fn handle_reloads(
    agent: &Agent,
    control: &ControlSocket,
    socket: &SocketFile,
    inherited_names: &[String],
) -> Infallible {
    // The first answer on `control` completes the `snapdisk reload` that has started this program.
    agent.wait_for_control_sockets().await;
    let mut failure = agent.wait_for_resumes(inherited_names).await.err();
    loop {
        let request = control.accept_reload_after(failure.take()).await;
        let Err(error) = reload_program(agent, socket).await;
        request.report_failure(&error);
    }
}

async fn reload_program(agent: &Agent, socket: &SocketFile) -> Result<Infallible> {
    inheritance::check_installed_program(agent.get_state_root()).await?;
    let stopped = agent.stop_clients().await?;
    let describe = || "cannot duplicate the agent's sockets".to_owned();
    Err(inheritance::replace_agent_program(&AgentInheritance {
        listener: duplicate_listener(socket).with_context(describe)?,
        attachments: stopped.take_inheritances(),
    }))
}

fn duplicate_listener(socket: &SocketFile) -> io::Result<OwnedFd> {
    socket.listener.as_fd().try_clone_to_owned()
}
