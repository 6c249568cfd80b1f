//! Stops the clients of all attachments between two requests, for a reload of the agent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, ready};
use futures::{StreamExt, stream};
use rustix::process::{Resource, getrlimit};
use tokio::time::{Instant, timeout, timeout_at};

use super::Agent;
use super::slot::{Phase, Slot, SlotStatus, Transfer};
use crate::attach::PROBE_TIMEOUT;
use crate::error::{HostError, IoContext, Result};
use crate::supervisor::Inheritance;

/// Bounds the time for which a request of one attachment pauses the others. It exceeds the grace
/// period of a client's handshake.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_PROBE_COUNT: usize = 128;
/// Bounds the time for which a reload waits for the attaches that have begun. No client is paused yet.
const ATTACH_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the time for which a reload's outcome waits for a resume, which can stall for a whole outage.
const RESUME_TIMEOUT: Duration = Duration::from_secs(3);
/// What the reload of an attachment needs beyond its own descriptors: the duplicate of its socket, a
/// lock, and the files and connections of its resume.
const RELOAD_DESCRIPTORS_PER_ATTACHMENT: u64 = 4;
const RELOAD_DESCRIPTORS_PER_AGENT: u64 = 16;

/// Until it is dropped, no attachment starts, and those in `slots` read no request.
pub(crate) struct StoppedClients<'a> {
    agent: &'a Agent,
    slots: Vec<Arc<Slot>>,
}

impl<'a> StoppedClients<'a> {
    fn new(agent: &'a Agent) -> Self {
        agent.is_reloading.update(|it| *it = true);
        Self { agent, slots: agent.list_slots() }
    }

    /// Returns the duplicates of the sockets, by the names of their attachments.
    pub fn take_inheritances(&self) -> BTreeMap<String, Inheritance> {
        let take_sockets = |slot: &Arc<Slot>| {
            let mut status = slot.status.lock();
            let Transfer::Stopped(inheritance, _) = &mut status.transfer else { return None };
            inheritance.take().map(|it| (status.registration.name.clone(), it))
        };
        self.slots.iter().filter_map(take_sockets).collect()
    }
}

impl Drop for StoppedClients<'_> {
    fn drop(&mut self) {
        for slot in &self.slots {
            slot.status.update(|status| status.transfer = Transfer::None);
        }
        self.agent.is_reloading.update(|it| *it = false);
    }
}

impl Agent {
    /// Returns once each resuming attachment has bound its control socket, by which `snapdisk reload`
    /// identifies the attachment's process. The wait does not depend on the cluster.
    pub(crate) async fn wait_for_control_sockets(&self) {
        let is_known = |status: &SlotStatus| {
            status.has_control_socket || !matches!(status.phase, Phase::Resuming { .. })
        };
        for slot in self.list_slots() {
            slot.status.wait_until(is_known).await;
        }
    }

    /// Fails if the resume of one of the attachments `names` fails within [`RESUME_TIMEOUT`].
    pub(crate) async fn wait_for_resumes(&self, names: &[String]) -> Result<()> {
        let (deadline, mut failures) = (Instant::now() + RESUME_TIMEOUT, Vec::new());
        for slot in self.list_slots() {
            let name = slot.status.lock().registration.name.clone();
            if names.contains(&name) {
                let wait = slot.status.wait_until(|it| !matches!(it.phase, Phase::Resuming { .. }));
                timeout_at(deadline, wait).await.ok();
                if let Phase::Ended(Err(error)) = &slot.status.lock().phase {
                    failures.push((name, HostError::ReloadRefused(error.message.clone())));
                }
            }
        }
        HostError::check_batch("resume", failures)
    }

    /// A stalled kernel device is left out, since the driver resends its requests as after a crash.
    /// A stalled socket fails the call, since its clients would lose their connections.
    pub(crate) async fn stop_clients(&self) -> Result<StoppedClients<'_>> {
        // The probes need descriptors too.
        check_free_descriptors(self.list_slots().len())?;
        self.probe_cluster().await?;
        let stopped = StoppedClients::new(self);
        let attaches = stopped
            .slots
            .iter()
            .map(|slot| slot.status.wait_until(|status| !matches!(status.phase, Phase::Attaching)));
        timeout(ATTACH_TIMEOUT, join_all(attaches)).await.ok();
        check_free_descriptors(stopped.slots.len())?;
        check_sockets(&stopped.slots, is_stalled)?;
        for slot in &stopped.slots {
            slot.status.update(|status| {
                if !is_stalled(status) {
                    status.transfer = Transfer::Requested;
                }
            });
        }
        let is_serving = |status: &SlotStatus| {
            has_clients(status) && !matches!(status.transfer, Transfer::Stopped(..))
        };
        let waits = stopped.slots.iter().map(|slot| {
            slot.status.wait_until(|it| !is_serving(it) || matches!(it.transfer, Transfer::None))
        });
        timeout(STOP_TIMEOUT, join_all(waits)).await.ok();
        check_sockets(&stopped.slots, is_serving)?;
        Ok(stopped)
    }

    /// The next program would stall in an outage that this one may survive without a stall. Nor could it
    /// open a volume that renewed credentials do not cover, and it may lack support for a deleted snapshot.
    async fn probe_cluster(&self) -> Result<()> {
        let deadline = Instant::now() + PROBE_TIMEOUT;
        let probe_slot = async |slot: Arc<Slot>| {
            let (gateway, is_stalled) = match &*slot.status.lock() {
                status @ SlotStatus { phase: Phase::Running(gateway), .. } => {
                    (gateway.clone(), is_stalled(status))
                }
                _ => return None,
            };
            let probe = async {
                match (is_stalled, gateway.get_export_info().is_read_only()) {
                    (false, _) => gateway.probe_cluster().await,
                    // A program of format version 4 would disconnect the device of a deleted snapshot.
                    (true, true) => gateway.probe_target().await,
                    (true, false) => Ok(()),
                }
            };
            let error = tokio::select! {
                biased;
                // An attachment that ends is not resumed.
                () = slot.status.wait_until(|status| !has_clients(status)) => return None,
                _ = gateway.wait_until_failed() => return None,
                result = timeout_at(deadline, probe) => match result {
                    Ok(result) => result.err()?.into(),
                    Err(_) => HostError::ProbeTimeout(PROBE_TIMEOUT),
                },
            };
            Some((gateway.get_config().target.clone(), error))
        };
        let probes = stream::iter(self.list_slots()).map(probe_slot);
        let failures = probes.buffer_unordered(MAX_CONCURRENT_PROBE_COUNT).filter_map(ready);
        HostError::check_batch("resume", failures.collect().await)
    }
}

/// Without them, the next program would fail attachments that this one serves.
fn check_free_descriptors(attachment_count: usize) -> Result<()> {
    let Some(limit) = getrlimit(Resource::Nofile).current else { return Ok(()) };
    let entries = std::fs::read_dir("/proc/self/fd");
    let open_count = entries.with_context(|| "cannot list /proc/self/fd".into())?.count() as u64;
    let required_count = open_count
        + attachment_count as u64 * RELOAD_DESCRIPTORS_PER_ATTACHMENT
        + RELOAD_DESCRIPTORS_PER_AGENT;
    match required_count <= limit {
        true => Ok(()),
        false => Err(HostError::DescriptorLimit { required_count, limit }),
    }
}

fn has_clients(status: &SlotStatus) -> bool {
    match status.phase {
        Phase::Running(_) => !status.registration.is_detaching,
        Phase::Resuming { has_inheritance } => has_inheritance,
        Phase::Attaching | Phase::Ended(_) => false,
    }
}

fn is_stalled(status: &SlotStatus) -> bool {
    match &status.phase {
        Phase::Running(gateway) if has_clients(status) => {
            !gateway.get_statistics().current_stall_duration.is_zero()
        }
        _ => false,
    }
}

/// Fails if `has_request` holds for an attachment with a socket.
fn check_sockets(slots: &[Arc<Slot>], has_request: impl Fn(&SlotStatus) -> bool) -> Result<()> {
    let find_name = |slot: &Arc<Slot>| {
        let status = slot.status.lock();
        let is_match = status.registration.request.socket.is_some() && has_request(&status);
        is_match.then(|| status.registration.name.clone())
    };
    let names: Vec<_> = slots.iter().filter_map(find_name).collect();
    if names.is_empty() { Ok(()) } else { Err(HostError::StalledSockets(names.join(", "))) }
}
