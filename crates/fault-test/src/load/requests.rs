//! The requests of one NBD connection.

use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use snapdisk_nbd::{Client, ClientError, ClientHandshake};
use snapdisk_runtime::Network;
use snapdisk_runtime::system::{SystemNetwork, create_runtime};
use snapdisk_workload::{BLOCK_BYTES, CheckedClient, OperationError, PendingOperation};
use tokio::time::{Instant, sleep_until, timeout};

use super::family::Family;
use crate::random::{draw_duration, pick_item, pick_weighted};

pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const HOT_RANGE_BYTES: u64 = 16 * BLOCK_BYTES;
const MAX_REQUEST_GAP: Duration = Duration::from_millis(20);
const FUA_PROBABILITY: f64 = 0.1;

#[derive(Clone, Copy, Debug)]
enum Operation {
    Read,
    BlockStatus,
    Write,
    WriteZeroes,
    Trim,
    Flush,
}

const READER_WEIGHTS: &[(Operation, u32)] = &[(Operation::Read, 10), (Operation::BlockStatus, 1)];
const WRITER_WEIGHTS: &[(Operation, u32)] = &[
    (Operation::Read, 30),
    (Operation::BlockStatus, 2),
    (Operation::Write, 50),
    (Operation::WriteZeroes, 2),
    (Operation::Trim, 2),
    (Operation::Flush, 5),
];
const MAX_LENGTH_WEIGHTS: &[(u64, u32)] =
    &[(BLOCK_BYTES, 120), (8 * BLOCK_BYTES, 60), (256 << 10, 10), (4 << 20, 1)];
const ALIGNMENT_WEIGHTS: &[(u64, u32)] = &[(BLOCK_BYTES, 16), (512, 3), (1, 1)];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientKind {
    WriteThrough,
    Token,
    Gateway,
    /// No write holds up a reader, so it keeps reading from a server that has been replaced.
    Reader,
}

/// How a connection ended, if it broke no promise about data and got no error reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Completed,
    Disconnected,
    TimedOut,
}

/// Half of the connections negotiate structured replies and block status, as QEMU does.
pub async fn open_export(address: &str, export_name: &str) -> Result<Client> {
    let mut handshake = ClientHandshake::start(SystemNetwork.connect(address).await?).await?;
    if rand::random() {
        let features = handshake.negotiate_features(export_name).await?;
        assert!(features.has_block_status, "{address} granted only {features:?}");
    }
    Ok(Client::start(&create_runtime(), handshake.open_export(export_name).await?))
}

pub async fn await_reply(reply: PendingOperation, reply_timeout: Duration) -> Result<Outcome> {
    match timeout(reply_timeout, reply).await {
        Ok(Ok(())) => Ok(Outcome::Completed),
        Ok(Err(OperationError::Client(ClientError::Disconnected(_)))) => Ok(Outcome::Disconnected),
        Ok(Err(error)) => Err(error.into()),
        Err(_) => Ok(Outcome::TimedOut),
    }
}

impl Family<'_> {
    /// Sends requests until `end`, and then flushes and disconnects, unless a request fails first.
    pub async fn send_requests(
        &self,
        client: CheckedClient,
        kind: ClientKind,
        reply_timeout: Duration,
        end: Instant,
    ) -> Result<Outcome> {
        let report = self.load.report;
        let (counter, latency) =
            (format!("replies.{kind:?}"), format!("max_milliseconds.{kind:?}"));
        let queue_depth = pick_item(&[1, 4, 16]);
        let mut replies = FuturesUnordered::new();
        let mut next_send_time = Instant::now();
        while next_send_time < end || !replies.is_empty() {
            tokio::select! {
                biased;
                Some((result, start)) = replies.next() => match result? {
                    Outcome::Completed => {
                        report.add(&counter, 1);
                        report.record_maximum(&latency, Instant::elapsed(&start));
                    }
                    outcome => return Ok(outcome),
                },
                () = sleep_until(next_send_time), if next_send_time < end && replies.len() < queue_depth => {
                    let is_fua = rand::random_bool(FUA_PROBABILITY);
                    let (reply, start) = (self.send_random_request(&client, kind, is_fua), Instant::now());
                    replies.push(async move { (await_reply(reply, reply_timeout).await, start) });
                    // Requests come in bursts.
                    next_send_time = start + draw_duration(pick_item(&[Duration::ZERO, MAX_REQUEST_GAP]));
                }
            }
        }
        let outcome = await_reply(client.flush(), reply_timeout).await?;
        if outcome != Outcome::Completed {
            return Ok(outcome);
        }
        // The requests that precede DISC must be answered. With FUA they leave nothing unsaved.
        let replies: Vec<_> = (0..queue_depth)
            .map(|_| await_reply(self.send_random_request(&client, kind, true), reply_timeout))
            .collect();
        let disconnect = timeout(reply_timeout, client.get_client().disconnect());
        let (outcomes, _) = tokio::join!(try_join_all(replies), disconnect);
        Ok(outcomes?.into_iter().find(|outcome| *outcome != Outcome::Completed).unwrap_or(outcome))
    }

    fn send_random_request(
        &self,
        client: &CheckedClient,
        kind: ClientKind,
        is_fua: bool,
    ) -> PendingOperation {
        let (offset, length) = draw_range(client.get_client().get_export().size_bytes);
        match pick_weighted(if kind == ClientKind::Reader {
            READER_WEIGHTS
        } else {
            WRITER_WEIGHTS
        }) {
            Operation::BlockStatus if client.get_client().get_features().has_block_status => {
                self.load.report.add("block_status_requests", 1);
                client.get_block_status(offset, length)
            }
            Operation::Read | Operation::BlockStatus => client.read(offset, length),
            Operation::Write => client.write(offset, length, is_fua),
            Operation::WriteZeroes => client.write_zeroes(offset, length, is_fua),
            Operation::Trim => client.trim(offset, length, is_fua),
            Operation::Flush => client.flush(),
        }
    }
}

/// Half of the requests start in a few blocks, so that they conflict.
fn draw_range(size_bytes: u64) -> (u64, u32) {
    let alignment = pick_weighted(ALIGNMENT_WEIGHTS);
    let offset = rand::random_range(0..pick_item(&[size_bytes, HOT_RANGE_BYTES]));
    let offset = offset - offset % alignment;
    let length = rand::random_range(1..=pick_weighted(MAX_LENGTH_WEIGHTS));
    (offset, length.next_multiple_of(alignment).min(size_bytes - offset) as u32)
}
