//! The limits and timeouts of connections.

use std::time::Duration;

pub(super) const TICKS_PER_STALL_LIMIT: u32 = 20;

#[derive(Clone, Debug)]
pub struct ConnectionConfig {
    /// The limit on plain, forwarded and gateway connections together.
    pub max_connection_count: usize,
    /// The time that a client has for each option of the handshake.
    pub handshake_timeout: Duration,
    /// The time that a client has for a write's payload, plus one second per MiB.
    pub payload_timeout: Duration,
    /// The data of reads that this server executes, until it has been sent.
    pub read_budget_bytes: usize,
    /// The data of forwarded reads, and separately that of forwarded writes.
    pub forwarding_budget_bytes: usize,
    /// Requests without data that this server executes, and separately those that it forwards.
    pub request_budget_bytes: usize,
    /// The manifests of API calls, and separately those of handshakes.
    pub call_budget_bytes: usize,
    /// This many further calls start without the two round trips that measure a manifest.
    pub unmeasured_call_count: usize,
    /// The API's responses that their clients have not yet received.
    pub response_budget_bytes: usize,
    /// Each listing holds a page of every shard of the index, which is up to 4 MiB.
    pub max_listing_count: usize,
    /// A client is assumed to wait at least this long before it gives up on a write and resends it
    /// without closing the connection. It also bounds the time for which a client that stops
    /// sending a payload, or reading its replies, can keep memory that others wait for.
    pub stall_limit: Duration,
    /// The period at which a forwarder checks that the owner still serves the volume.
    pub heartbeat_interval: Duration,
    /// A write that replaces another connection's data waits neither for the store's date nor for a
    /// proxy's close. That gives several connections the commit p99 of one. It is off because an
    /// abandoned write can then replace a saved one. Turn it on if no client uses a proxy, and no pause
    /// can stop the clocks of a whole replica set. See `journal/waits-of-several-connections.md`.
    pub skip_overwrite_waits: bool,
}

impl ConnectionConfig {
    /// Returns the resolution with which `stall_limit` is measured.
    pub(super) fn get_tick_interval(&self) -> Duration {
        self.stall_limit / TICKS_PER_STALL_LIMIT
    }

    pub(super) fn get_payload_timeout(&self, length: u32) -> Duration {
        self.payload_timeout + Duration::from_secs((length >> 20).into())
    }
}

impl Default for ConnectionConfig {
    fn default() -> Self {
        Self {
            max_connection_count: 4096,
            handshake_timeout: Duration::from_secs(10),
            payload_timeout: Duration::from_secs(10),
            read_budget_bytes: 128 << 20,
            forwarding_budget_bytes: 64 << 20,
            request_budget_bytes: 32 << 20,
            call_budget_bytes: 64 << 20,
            unmeasured_call_count: 32,
            response_budget_bytes: 128 << 20,
            max_listing_count: 32,
            stall_limit: Duration::from_secs(2),
            heartbeat_interval: Duration::from_millis(250),
            skip_overwrite_waits: false,
        }
    }
}
