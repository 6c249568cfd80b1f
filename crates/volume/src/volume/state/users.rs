//! The sessions and compactions that use a volume.

use std::sync::Arc;
use std::time::Duration;

use snapdisk_format::AttachmentId;
use snapdisk_format::manifest::Manifest;
use snapdisk_runtime::Instant;

use super::State;
use crate::volume::error::VolumeError;

/// Covers a gateway's search for a new owner, and its discovery of new servers.
const WRITE_REPORT_TIMEOUT: Duration = Duration::from_secs(30);
/// Each report is late by its transit time, and a link's first one meets a busy new owner.
const EXPECTED_WRITE_REPORT_COUNT: u32 = 3;
/// Bounds `Users::triggered_gateways`. A migration has one incoming gateway.
const MAX_TRIGGERED_GATEWAY_COUNT: usize = 64;
/// After a clean detach, other clients wait this long for a connected incoming gateway to take over.
const HANDOVER_RESERVATION: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(super) struct Users {
    session_count: usize,
    /// Plain sessions that have written.
    writer_count: usize,
    gateway_count: usize,
    incoming_count: usize,
    /// Counts the gateway sessions of this epoch. Only the last one is valid.
    link_number: u64,
    compaction_count: usize,
    last_session_end: Instant,
    /// Or the start of the epoch or the attachment, if that is later.
    last_gateway_end: Instant,
    /// The current attachment has had a session in this epoch, and the last one did not time out.
    has_had_gateway: bool,
    /// Of the current attachment's last session, if that timed out.
    host_probe: Option<HostProbe>,
    /// The largest size that the current attachment's gateway has reported in this epoch.
    gateway_size_bytes: u64,
    /// The last message of the current attachment's gateway in this epoch.
    last_gateway_contact: Option<Instant>,
    /// The last count of its clients' flushes that the current attachment's gateway has reported.
    reported_flush_count: Option<u64>,
    /// The current attachment has started in this epoch, and none of its gateway's own flushes has counted.
    is_flush_count_zero: bool,
    epoch_start: Instant,
    /// The last write of a gateway in this epoch. Those of a pending replay are older, and do not count.
    last_gateway_write: Option<Instant>,
    /// An upper bound for the last write of a gateway before this epoch or its replay.
    inherited_gateway_write: Option<Instant>,
    /// The gateway's reports of that time, except those during its replay.
    write_report_count: u32,
    /// The last incoming gateway that was refused because of a later write, and the latest
    /// `arrived_at` of its refused calls.
    refused_incoming: Option<(AttachmentId, Duration)>,
    /// The incoming gateways whose calls had a trigger, the latest first.
    triggered_gateways: Vec<AttachmentId>,
    /// The time of the last change of the attachment in this epoch, and `incoming_count` at that time.
    attachment_change: Option<(Instant, usize)>,
}

/// It keeps the server's end of a connection open.
struct HostProbe(Arc<dyn Fn() -> bool + Send + Sync>);

impl std::fmt::Debug for HostProbe {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("HostProbe")
    }
}

/// A period in which an attachment has no session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GatewayAbsence {
    pub(in crate::volume) attachment: AttachmentId,
    /// Distinguishes consecutive periods.
    pub(in crate::volume) last_gateway_end: Instant,
    /// The gateway has been connected to this owner, and so need not search for it.
    pub(in crate::volume) is_owner_known: bool,
}

impl Users {
    pub fn new(now: Instant, manifest: &Manifest) -> Self {
        // After a crash, the manifest lacks the last writes, and the replaying gateway reports their time.
        let is_current = !manifest.attachment.as_ref().is_some_and(|it| it.is_replay_pending);
        let idle_time = manifest.gateway_idle_milliseconds.filter(|_| is_current);
        let inherited_gateway_write =
            idle_time.map(|it| Instant(now.0.saturating_sub(Duration::from_millis(it))));
        Self {
            reported_flush_count: manifest
                .attachment
                .as_ref()
                .and_then(|it| it.reported_flush_count),
            epoch_start: now,
            last_session_end: now,
            last_gateway_end: now,
            inherited_gateway_write,
            ..Self::default()
        }
    }

    pub fn start_attachment(&mut self, now: Instant) {
        (self.last_gateway_end, self.has_had_gateway) = (now, false);
        self.host_probe = None;
        self.last_gateway_contact = None;
        self.gateway_size_bytes = 0;
        (self.reported_flush_count, self.is_flush_count_zero) = (None, true);
        self.attachment_change = Some((now, self.incoming_count));
    }

    pub fn is_consistent(&self) -> bool {
        self.writer_count + self.gateway_count <= self.session_count
    }
}

impl State {
    pub fn get_session_count(&self) -> usize {
        self.users.session_count
    }

    pub fn get_compaction_count(&self) -> usize {
        self.users.compaction_count
    }

    pub fn has_plain_writer(&self) -> bool {
        self.users.writer_count > 0
    }

    pub fn has_plain_session(&self) -> bool {
        self.users.session_count > self.users.gateway_count
    }

    pub fn get_link_number(&self) -> u64 {
        self.users.link_number
    }

    /// A gateway verifies the volume's writes only when it opens a link. So no earlier link, which
    /// may be that of a clone, may read, write or detach afterwards.
    pub fn check_link(&self, link_number: u64) -> Result<(), VolumeError> {
        if link_number == self.users.link_number { Ok(()) } else { Err(VolumeError::LinkReplaced) }
    }

    pub fn is_gateway_connected(&self) -> bool {
        self.users.gateway_count > 0
    }

    pub fn get_last_gateway_contact(&self) -> Option<Instant> {
        self.users.last_gateway_contact
    }

    pub fn record_gateway_contact(&mut self, now: Instant) {
        self.users.last_gateway_contact = Some(now);
    }

    pub fn get_reported_flush_count(&self) -> Option<u64> {
        self.users.reported_flush_count
    }

    /// Returns whether a gateway's own flush counts, which it does until that gateway's first report.
    pub fn accept_gateway_flush(&mut self) -> bool {
        self.users.is_flush_count_zero = false;
        self.users.reported_flush_count.is_none()
    }

    /// Returns the flushes since the previous report. The first report of a resumed gateway is zero.
    pub fn replace_reported_flush_count(&mut self, count: u64) -> u64 {
        let initial_count = if self.users.is_flush_count_zero { 0 } else { count };
        count
            .saturating_sub(self.users.reported_flush_count.replace(count).unwrap_or(initial_count))
    }

    pub fn get_incoming_count(&self) -> usize {
        self.users.incoming_count
    }

    /// Call it in addition to [`Self::add_session`].
    pub fn add_incoming_session(&mut self) {
        self.users.incoming_count += 1;
    }

    pub fn remove_incoming_session(&mut self) {
        self.users.incoming_count -= 1;
    }

    /// Reports whether a connected incoming gateway could take over without the source.
    pub fn is_handover_possible(&self) -> bool {
        self.users.incoming_count > 0 && !self.is_replay_pending
    }

    /// Returns the last write of the current or latest attachment's gateway, or a later time.
    pub fn get_last_gateway_write(&self) -> Option<Instant> {
        self.users.last_gateway_write.or(self.users.inherited_gateway_write)
    }

    /// Returns the time since which this owner has itself seen no write of a gateway.
    pub fn get_gateway_idle_start(&self) -> Instant {
        let Users { last_gateway_write, inherited_gateway_write, epoch_start, .. } = self.users;
        last_gateway_write.max(inherited_gateway_write).unwrap_or_default().max(epoch_start)
    }

    pub fn record_gateway_write(&mut self, now: Instant) {
        if !self.is_replay_pending {
            self.users.last_gateway_write = Some(now);
        }
    }

    /// `time` is an upper bound for the writes that the gateway has received before its report.
    pub fn record_reported_gateway_write(&mut self, time: Instant) {
        if self.is_replay_pending {
            // A new link can replay later writes than the previous one.
            self.users.inherited_gateway_write = Some(time);
        } else {
            self.narrow_inherited_gateway_write(time);
            self.users.write_report_count = self.users.write_report_count.saturating_add(1);
        }
    }

    /// `time` is an upper bound for all writes before this epoch, and for those of its replay.
    pub fn narrow_inherited_gateway_write(&mut self, time: Instant) {
        let bound = self.users.inherited_gateway_write.get_or_insert(time);
        *bound = time.min(*bound);
    }

    /// Reports whether a further report of the gateway may lower [`Self::get_last_gateway_write`].
    pub fn is_write_report_expected(&self, now: Instant) -> bool {
        self.manifest.attachment.is_some()
            && self.users.last_gateway_write.is_none()
            && self.users.write_report_count < EXPECTED_WRITE_REPORT_COUNT
            && now < self.users.epoch_start + WRITE_REPORT_TIMEOUT
    }

    /// Returns the latest `arrived_at` of the refused calls of `incoming`, by that gateway's clock.
    pub fn get_refused_arrival(&self, incoming: AttachmentId) -> Option<Duration> {
        self.users.refused_incoming.filter(|(id, _)| *id == incoming).map(|(_, arrival)| arrival)
    }

    pub fn has_seen_handover_trigger(&self, incoming: AttachmentId) -> bool {
        self.users.triggered_gateways.contains(&incoming)
    }

    pub fn record_handover_trigger(&mut self, incoming: AttachmentId) {
        let gateways = &mut self.users.triggered_gateways;
        gateways.retain(|id| *id != incoming);
        gateways.insert(0, incoming);
        gateways.truncate(MAX_TRIGGERED_GATEWAY_COUNT);
    }

    pub fn record_handover_refusal(&mut self, incoming: AttachmentId, arrived_at: Duration) {
        let latest_arrival = self.get_refused_arrival(incoming).unwrap_or_default().max(arrived_at);
        self.users.refused_incoming = Some((incoming, latest_arrival));
    }

    /// Reports whether this owner has seen the attachment end beside at most one incoming gateway.
    pub fn is_detach_uncontended(&self) -> bool {
        self.manifest.attachment.is_none()
            && self.users.attachment_change.is_some_and(|(_, incoming_count)| incoming_count <= 1)
    }

    /// Returns the time until which no other client may take the volume, unless that has passed.
    pub fn get_reservation_end(&self, now: Instant) -> Option<Instant> {
        let (changed_at, incoming_count) = self.users.attachment_change?;
        let latest = self.manifest.latest_attachment.as_ref()?;
        let is_detached = self.manifest.clean_ends.last_detach?.attachment == latest.id;
        Some(changed_at + HANDOVER_RESERVATION)
            .filter(|end| is_detached && incoming_count > 0 && now < *end)
    }

    /// Returns when the last session ended or the epoch started, or `None` while in use.
    pub fn get_idle_start(&self) -> Option<Instant> {
        let Users { session_count, compaction_count, last_session_end, .. } = self.users;
        (session_count == 0 && compaction_count == 0).then_some(last_session_end)
    }

    pub fn get_gateway_absence(&self) -> Option<GatewayAbsence> {
        let attachment = self.manifest.attachment.as_ref()?.position.attachment;
        let Users { last_gateway_end, has_had_gateway: is_owner_known, .. } = self.users;
        let absence = GatewayAbsence { attachment, last_gateway_end, is_owner_known };
        (!self.is_gateway_connected()).then_some(absence)
    }

    pub fn add_session(&mut self, is_gateway: bool) {
        self.users.session_count += 1;
        self.users.gateway_count += usize::from(is_gateway);
        self.users.link_number += u64::from(is_gateway);
        self.users.has_had_gateway |= is_gateway;
        self.users.host_probe.take_if(|_| is_gateway);
    }

    /// The timeout of a link that the gateway has already replaced means nothing.
    pub fn record_gateway_timeout(&mut self, host_probe: Arc<dyn Fn() -> bool + Send + Sync>) {
        if self.users.gateway_count == 1 {
            (self.users.has_had_gateway, self.users.host_probe) =
                (false, Some(HostProbe(host_probe)));
        }
    }

    pub fn is_gateway_host_connected(&self) -> bool {
        self.users.host_probe.as_ref().is_some_and(|probe| probe.0())
    }

    pub fn record_gateway_size(&mut self, size_bytes: u64) {
        self.users.gateway_size_bytes = self.users.gateway_size_bytes.max(size_bytes);
    }

    /// Returns `None` without an attachment.
    pub fn get_gateway_size(&self) -> Option<u64> {
        self.manifest.attachment.as_ref().map(|_| self.users.gateway_size_bytes)
    }

    /// Call at most once for each plain session.
    pub fn add_plain_writer(&mut self) {
        self.users.writer_count += 1;
    }

    pub fn remove_session(&mut self, is_gateway: bool, is_plain_writer: bool, now: Instant) {
        let users = &mut self.users;
        users.session_count -= 1;
        users.writer_count -= usize::from(is_plain_writer);
        users.last_session_end = now;
        if is_gateway {
            users.gateway_count -= 1;
            users.last_gateway_end = now;
        }
    }

    pub fn add_compaction(&mut self) {
        self.users.compaction_count += 1;
    }

    pub fn remove_compaction(&mut self) {
        self.users.compaction_count -= 1;
    }
}
