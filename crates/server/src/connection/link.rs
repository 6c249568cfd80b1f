//! The protocol between a forwarder and a volume's owner.
//!
//! A [`LinkRequest`] opens the link, which then carries NBD with three additions:
//! - ESHUTDOWN means that the volume was released and the request can be resent to its next owner.
//! - A control request sets the resend time of the requests that follow it, on the owner's clock,
//!   so that a delay anywhere on the way ages them. Its reply has the owner's current time, and
//!   proves that the owner holds its lease.
//! - An age request states that a move has delayed the next request: the forwarder had received it at
//!   least that long before it sent the link's first control request. A stop of its clock lowers the age.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use snapdisk_cluster::ConnectionId;
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::{Epoch, ExportToken, VolumeId};
use snapdisk_nbd::{Command, CommandFlags, Request, Response};
use snapdisk_runtime::Instant;
use snapdisk_write_order::EpochTime;

/// Makes a READ a control request. No client can send it, because validation refuses the flag.
const RESEND_TIME_FLAG: CommandFlags = CommandFlags::from_bits_retain(1 << 15);
/// The same for an age request.
const AGE_FLAG: CommandFlags = CommandFlags::from_bits_retain(1 << 14);
const TIME_BYTES: u32 = 8;

/// The identity that a connection presents to each owner of its volume.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Binding {
    pub(super) volume: VolumeId,
    /// Absent only while a connection to the bare name opens its first backend.
    pub(super) token: Option<ExportToken>,
    pub(super) connection: ConnectionId,
    pub(super) has_written: bool,
    /// The client's handshake has not ended, so it has sent no request.
    #[serde(default)]
    pub(super) is_new: bool,
    /// The client can reconnect after a failover, so it must read nothing that one can lose.
    #[serde(default)]
    pub(super) needs_durable_reads: bool,
    /// The connection was still open at this time of its previous owner.
    #[serde(default)]
    pub(super) previous_open_time: Option<EpochTime>,
}

/// The volume, as of the time when a backend was opened.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct VolumeView {
    pub token: ExportToken,
    pub size_bytes: u64,
    pub is_attached: bool,
    #[serde(default)]
    pub is_single_writer: bool,
    /// A server of format version 4 omits it.
    #[serde(default)]
    pub epoch: Option<Epoch>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct LinkRequest {
    pub(super) binding: Binding,
    /// The recipient of [confirmation requests](super::abandoned_writes).
    pub forwarder: Incarnation,
}

#[derive(Serialize, Deserialize)]
pub(super) struct LinkOpened {
    pub view: VolumeView,
    pub owner_time: Duration,
}

/// `resend_time` is on the owner's clock.
pub(super) fn encode_control_request(resend_time: Instant) -> Request {
    Request::new(Command::Read, resend_time.0.as_nanos() as u64, TIME_BYTES)
        .with_flags(RESEND_TIME_FLAG)
}

pub(super) fn decode_control_request(request: &Request) -> Option<Instant> {
    let resend_time = Instant(Duration::from_nanos(request.offset));
    (*request == encode_control_request(resend_time)).then_some(resend_time)
}

pub(super) fn encode_age_request(age: Duration) -> Request {
    Request::new(Command::Read, age.as_nanos() as u64, TIME_BYTES).with_flags(AGE_FLAG)
}

pub(super) fn decode_age_request(request: &Request) -> Option<Duration> {
    let age = Duration::from_nanos(request.offset);
    (*request == encode_age_request(age)).then_some(age)
}

pub(super) fn encode_control_response(owner_time: Instant) -> Response {
    Response::Data(Bytes::copy_from_slice(&(owner_time.0.as_nanos() as u64).to_be_bytes()))
}

pub(super) fn decode_control_response(response: &Response) -> Option<Instant> {
    let Response::Data(data) = response else { return None };
    Some(Instant(Duration::from_nanos(u64::from_be_bytes(*data.first_chunk()?))))
}
