//! Detects *clock stops*: pauses that a server's monotonic clock omits, as a hypervisor's pause can.
//!
//! After a stop, a write that waited during the pause looks newer than it is. Each server has one
//! [`ClockMonitor`], which compares its clock with the readings of other clocks that it is given, and
//! corrects the ages of writes. It sends no request itself.
//!
//! | Other clock | Read | Shortest detected stop |
//! |---|---|---|
//! | The store's `Date` | with every response, so also with each lease renewal and ownership proof | about 2 s |
//! | The store's `Date` | on demand, through [`DateRequests`] | about 2 s |
//! | A member of the replica set | with each heartbeat of its stream | 0.5 s |
//! | The next two servers in the ring | periodically | 0.3 s |
//! | The same servers | on demand, if the store does not answer | 0.3 s |
//! | A volume's owner | with each heartbeat of a forwarded connection | 0.5 s |
//!
//! The last comparison is in an [`OwnerClock`] of that connection, since it also converts its times.

mod date_requests;
mod long_stops;
mod monitor;
mod owner_clock;
mod peer_clock;
mod stop;

pub use date_requests::DateRequests;
pub use long_stops::ReplicaClockSample;
pub use monitor::ClockMonitor;
pub use owner_clock::{ClockSample, OwnerClock};
pub use peer_clock::{PEER_COUNT, PeerClock, PeerClockSample};
pub use stop::MAX_RETRANSMISSION_TIMEOUT;
