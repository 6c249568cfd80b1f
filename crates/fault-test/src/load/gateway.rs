//! `snapdisk attach` processes. Their clients must see no error, and no disconnect unless two
//! connections have sent overlapping writes during one long pause.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rustix::process::Signal;
use snapdisk_nbd::{Client, NbdUri};
use snapdisk_runtime::system::create_runtime;
use snapdisk_workload::{CacheMode, CheckedClient, GatewayPause, Session};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;
use tokio::time::{Instant, sleep};

use super::family::{Family, Volume};
use super::requests::{ClientKind, Outcome, open_export};
use super::{PROGRESS_TIMEOUT, RETRY_DELAY};
use crate::process::send_signal;
use crate::random::{draw_duration, pick_item, pick_weighted};

const PAUSE_PROBABILITY: f64 = 0.3;
const SECOND_ATTACH_PROBABILITY: f64 = 0.2;
const MAX_PAUSE: Duration = Duration::from_secs(5);
pub(super) const CONNECTION_COUNT: usize = 2;
const CONNECTION_DURATION: Duration = Duration::from_secs(3);

/// How an attachment under load ends uncleanly, before the next one is forced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum GatewayFault {
    /// The gateway's state is lost too, as in a reboot.
    Kill,
    /// The gateway is paused, and resumes with its retained writes after the forced attach.
    Replace,
}

const FAULT_WEIGHTS: &[(Option<GatewayFault>, u32)] =
    &[(None, 7), (Some(GatewayFault::Kill), 2), (Some(GatewayFault::Replace), 1)];

/// Selects one of a worker's two sockets and logs.
#[derive(Clone, Copy)]
enum Slot {
    Primary,
    Secondary,
}

pub(super) struct Gateway {
    /// Of its log and its state directory.
    pub name: String,
    /// Those that resume it.
    pub arguments: Vec<String>,
    pub child: Child,
    pub uri: NbdUri,
    pub session: Session,
    pause: Arc<GatewayPause>,
}

impl Family<'_> {
    pub async fn run_gateways(&self, volume: &Volume, end: Instant) -> Result<()> {
        let gateways = async {
            let fault = pick_weighted(FAULT_WEIGHTS).filter(|_| !self.load.endpoints.is_planned);
            let replaced = match fault {
                Some(fault) => self.run_failing_gateway(volume, fault, end).await?,
                None => None,
            };
            let mut gateway = self.attach_gateway(volume, Slot::Primary).await?;
            let clients = async {
                self.run_gateway_restarts(volume, &mut gateway, end).await?;
                tokio::try_join!(
                    self.run_gateway_clients(&gateway, end),
                    self.pause_gateway(volume, &gateway, end),
                )
            };
            tokio::try_join!(clients, self.verify_exclusivity(volume, replaced))?;
            self.detach_gateway(volume, gateway).await
        };
        tokio::try_join!(gateways, self.run_plain_client(volume, ClientKind::Reader, end)).map(drop)
    }

    /// Keeps one attachment under load from before the start of `work` until after its end.
    pub async fn run_gateway_during(&self, work: impl Future<Output = Result<()>>) -> Result<()> {
        let volume = self.volumes.lock()[0].clone();
        let gateway = self.attach_gateway(&volume, Slot::Primary).await?;
        let is_done = AtomicBool::new(false);
        let work = async { work.await.map(|()| is_done.store(true, Ordering::Relaxed)) };
        let clients = async {
            loop {
                let was_done = is_done.load(Ordering::Relaxed);
                self.run_gateway_clients(&gateway, Instant::now() + CONNECTION_DURATION).await?;
                if was_done {
                    return Ok(());
                }
            }
        };
        tokio::try_join!(work, clients)?;
        self.detach_gateway(&volume, gateway).await?;
        self.verify_content(&volume).await
    }

    async fn detach_gateway(&self, volume: &Volume, mut gateway: Gateway) -> Result<()> {
        let exit = async {
            send_signal(&gateway.child, Signal::TERM)?;
            Ok(gateway.child.wait().await?)
        };
        let status = volume.change_attachment(self.load.require_progress("detach", exit)).await?;
        volume.state.lock().gateway_cache = None;
        ensure!(status.success(), "gateway {} failed to detach ({status})", self.worker_index);
        Ok(())
    }

    /// Returns the gateway if it is paused, with a connection to it.
    async fn run_failing_gateway(
        &self,
        volume: &Volume,
        fault: GatewayFault,
        end: Instant,
    ) -> Result<Option<(Gateway, Client)>> {
        let (slot, signal) = match fault {
            GatewayFault::Kill => (Slot::Primary, Signal::KILL),
            GatewayFault::Replace => (Slot::Secondary, Signal::STOP),
        };
        let mut gateway = self.attach_gateway(volume, slot).await?;
        let client = open_export(&gateway.uri.address, &gateway.uri.export_name).await?;
        tokio::select! {
            result = self.run_gateway_clients(&gateway, end) => result?,
            () = sleep(draw_delay(end)) => {}
        }
        tracing::debug!(volume.name, ?fault, "gateway fault");
        self.load.report.add(&format!("fault.gateway.{fault:?}"), 1);
        volume.state.lock().gateway_cache = None;
        send_signal(&gateway.child, signal)?;
        volume.state.lock().invalidate_gateway_name();
        if fault == GatewayFault::Kill {
            gateway.child.wait().await?;
            if !self.load.launcher.has_old_gateways() {
                std::fs::remove_dir_all(self.load.launcher.get_state_directory(&gateway.name))?;
            }
        }
        Ok((fault == GatewayFault::Replace).then_some((gateway, client)))
    }

    async fn pause_gateway(&self, volume: &Volume, gateway: &Gateway, end: Instant) -> Result<()> {
        if rand::random_bool(PAUSE_PROBABILITY) {
            sleep(draw_delay(end)).await;
            tracing::debug!(volume.name, "pausing the gateway");
            self.load.report.add("fault.gateway.Pause", 1);
            gateway.pause.record_start();
            send_signal(&gateway.child, Signal::STOP)?;
            sleep(draw_duration(MAX_PAUSE)).await;
            gateway.pause.record_end();
            send_signal(&gateway.child, Signal::CONT)?;
        }
        Ok(())
    }

    /// Neither the `replaced` gateway, a plain client nor a second gateway may write.
    async fn verify_exclusivity(
        &self,
        volume: &Volume,
        replaced: Option<(Gateway, Client)>,
    ) -> Result<()> {
        if let Some((Gateway { mut child, session, .. }, client)) = replaced {
            // The write waits in the socket when the gateway resumes.
            let write = self.verify_gateway_write_refused(client, session);
            let resume = async {
                sleep(RETRY_DELAY).await;
                send_signal(&child, Signal::CONT)
            };
            tokio::try_join!(write, resume)?;
            let exit = async { Ok(child.wait().await?) };
            let status = self.load.require_progress("exit_of_replaced_gateway", exit).await?;
            ensure!(!status.success(), "a replaced gateway of {} reported success", volume.name);
        }
        self.verify_plain_write_refused(volume).await?;
        if rand::random_bool(SECOND_ATTACH_PROBABILITY) {
            let second = self.start_gateway(volume, Slot::Secondary, &[]);
            let second = self.load.require_progress("second_attach", second).await?;
            ensure!(second.is_none(), "{} was attached twice without --force", volume.name);
            self.load.report.add("refused_attaches", 1);
        }
        Ok(())
    }

    /// Retries, since an attach times out if faults follow each other.
    async fn attach_gateway(&self, volume: &Volume, slot: Slot) -> Result<Gateway> {
        let token_name = self.get_volume_info(volume).await?.export_name;
        let retry = async {
            loop {
                if let Some(gateway) = self.start_gateway(volume, slot, &["--force"]).await? {
                    return Ok(gateway);
                }
                self.load.report.add("failed_attaches", 1);
                sleep(RETRY_DELAY).await;
            }
        };
        let gateway = volume.change_attachment(self.load.require_progress("attach", retry)).await?;
        self.verify_export_refused(&self.pick_plain_address(), &token_name, "attach").await?;
        let invalid_names = volume.state.lock().invalid_gateway_names.clone();
        // An earlier gateway may also have accepted the default name.
        let default_name = invalid_names.first().map(|_| String::new());
        for name in invalid_names.into_iter().chain(default_name) {
            self.verify_export_refused(&gateway.uri.address, &name, "gateway_restart").await?;
        }
        volume.state.lock().gateway_name = Some(gateway.uri.export_name.clone());
        Ok(gateway)
    }

    /// Returns `None` if the gateway exits without an attachment.
    async fn start_gateway(
        &self,
        volume: &Volume,
        slot: Slot,
        flags: &[&str],
    ) -> Result<Option<Gateway>> {
        let launcher = self.load.launcher;
        let name = format!("gateway-{}-{}", self.worker_index, slot as u8);
        let socket = launcher.output_directory.join(format!("{name}.sock")).display().to_string();
        let servers = self.load.endpoints.gateway_addresses.join(",");
        let options = [
            ["--socket", &socket],
            ["--server", &servers],
            ["--write-buffer", pick_item(&["256KiB", "16MiB"])],
        ];
        let arguments = [&["attach", &volume.name], options.as_flattened()].concat();
        let mut child = launcher.spawn_process(&name, &[&arguments, flags].concat())?;
        let Some(uri) = read_uri(&mut child).await? else { return Ok(None) };
        let arguments = arguments.into_iter().map(str::to_owned).collect();
        let client_id = self.load.allocate_number();
        let mode = CacheMode::WriteBack(format!("attachment-{client_id}"));
        volume.state.lock().gateway_cache = Some(mode.clone());
        let session = self.checker.open_session(volume.key, client_id, mode);
        tracing::debug!(volume.name, client_id, ?session, "attached");
        let pause = GatewayPause::new(create_runtime());
        Ok(Some(Gateway { name, arguments, child, uri, session, pause }))
    }

    async fn run_gateway_clients(&self, gateway: &Gateway, end: Instant) -> Result<()> {
        let Gateway { uri, session, pause, .. } = gateway;
        let run_client = async |_| loop {
            let client = open_export(&uri.address, &uri.export_name).await?;
            let tracker = pause.track_connection();
            let client = CheckedClient::new(client, self.checker.clone(), *session);
            let client = client.with_tracker(tracker.clone());
            let outcome =
                self.send_requests(client, ClientKind::Gateway, PROGRESS_TIMEOUT, end).await?;
            if outcome != Outcome::Disconnected || !tracker.has_unordered_write() {
                ensure!(outcome == Outcome::Completed, "a connection ended as {outcome:?}");
                return Ok(());
            }
            self.load.report.add("disconnects_after_gateway_pause", 1);
        };
        let result = try_join_all((0..CONNECTION_COUNT).map(run_client)).await;
        result.map(drop).with_context(|| format!("through gateway {}", self.worker_index))
    }
}

/// Returns `None` if the gateway exits without an attachment.
pub(super) async fn read_uri(child: &mut Child) -> Result<Option<NbdUri>> {
    let output = child.stdout.as_mut().expect("stdout is piped");
    let Some(line) = BufReader::new(output).lines().next_line().await? else {
        child.wait().await?;
        return Ok(None);
    };
    Ok(Some(line.parse()?))
}

fn draw_delay(end: Instant) -> Duration {
    draw_duration(end.saturating_duration_since(Instant::now()))
}
