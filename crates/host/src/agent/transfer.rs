//! Stops the clients of all attachments between two requests, for a reload of the agent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join_all, select_ok};
use snapdisk_attach::NbdGateway;
use tokio::time::timeout;

use super::Agent;
use super::slot::{Phase, Slot, SlotStatus, Transfer};
use crate::attach::PROBE_TIMEOUT;
use crate::error::{HostError, Result};
use crate::supervisor::Inheritance;

/// Bounds the time for which a request of one attachment pauses the others. It exceeds the grace
/// period of a client's handshake.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);
/// The count of the volumes that are probed for an outage of the cluster.
const PROBED_VOLUME_COUNT: usize = 4;

/// Its attachments read no request until it is dropped.
pub(crate) struct StoppedClients(Vec<Arc<Slot>>);

impl StoppedClients {
    /// Returns duplicates of the sockets, by the names of their attachments.
    pub fn list_inheritances(&self) -> std::io::Result<BTreeMap<String, Inheritance>> {
        let duplicate_sockets = |slot: &Arc<Slot>| {
            let status = slot.status.lock();
            let Transfer::Stopped(inheritance, _) = &status.transfer else { return None };
            let duplicates = inheritance.map_descriptors(|it| it.try_clone());
            Some(duplicates.map(|it| (status.registration.name.clone(), it)))
        };
        self.0.iter().filter_map(duplicate_sockets).collect()
    }
}

impl Drop for StoppedClients {
    fn drop(&mut self) {
        for slot in &self.0 {
            slot.status.update(|status| status.transfer = Transfer::None);
        }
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

    /// A stalled kernel device is left out, since the driver resends its requests as after a crash.
    /// A stalled socket fails the call, since its clients would lose their connections.
    pub(crate) async fn stop_clients(&self) -> Result<StoppedClients> {
        self.probe_cluster().await?;
        let stopped = StoppedClients(self.list_slots());
        check_sockets(&stopped.0, is_stalled)?;
        for slot in &stopped.0 {
            slot.status.update(|status| {
                if !is_stalled(status) {
                    status.transfer = Transfer::Requested;
                }
            });
        }
        let is_serving = |status: &SlotStatus| {
            has_clients(status) && !matches!(status.transfer, Transfer::Stopped(..))
        };
        let waits = stopped.0.iter().map(|slot| {
            slot.status.wait_until(|it| !is_serving(it) || matches!(it.transfer, Transfer::None))
        });
        timeout(STOP_TIMEOUT, join_all(waits)).await.ok();
        check_sockets(&stopped.0, is_serving)?;
        Ok(stopped)
    }

    /// The next program would stall in an outage that this one may survive without a stall, and it
    /// could not open a snapshot that has been deleted.
    async fn probe_cluster(&self) -> Result<()> {
        let find_gateway = |slot: &Arc<Slot>| match &*slot.status.lock() {
            status @ SlotStatus { phase: Phase::Running(gateway), .. } if !is_stalled(status) => {
                Some(gateway.clone())
            }
            _ => None,
        };
        let gateways = self.list_slots().into_iter().filter_map(|slot| find_gateway(&slot));
        let (snapshots, volumes): (Vec<_>, Vec<_>) =
            gateways.partition(|it| it.get_export_info().is_read_only());
        let probe_gateway = async |gateway: &NbdGateway| {
            let result = timeout(PROBE_TIMEOUT, gateway.probe_cluster()).await;
            let result = result.map_err(|_| HostError::ProbeTimeout(PROBE_TIMEOUT));
            let name = gateway.get_config().target.clone();
            result.and_then(|it| Ok(it?)).map_err(|error| (name, error))
        };
        let mut results = join_all(snapshots.iter().map(probe_gateway)).await;
        if !volumes.is_empty() {
            let probes = volumes.iter().take(PROBED_VOLUME_COUNT);
            let result = select_ok(probes.map(|it| probe_gateway(it).boxed_local())).await;
            results.push(result.map(drop));
        }
        HostError::check_batch("resume", results.into_iter().filter_map(Result::err).collect())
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
