//! Observes the requests on a device's socket, including those that the kernel's counters omit.

use std::os::unix::net::UnixStream;
use std::sync::{Arc, OnceLock};

use snapdisk_nbd::ReplyQueue;

use super::socket::RequestTracker;

/// The requests that a socket has received, none of which is a modification.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct RequestSample {
    pub request_count: u64,
    /// A lower bound, since it omits the replies that are being written.
    pub unanswered_count: u64,
    /// The device has had no earlier socket, whose requests the driver would resend only at a timeout.
    pub is_first_socket: bool,
}

pub(super) struct RequestSampler {
    socket: Arc<UnixStream>,
    tracker: RequestTracker,
    is_first_socket: bool,
    count_replies: OnceLock<Box<dyn Fn() -> u64 + Send + Sync>>,
}

impl RequestSampler {
    pub fn new(socket: Arc<UnixStream>, tracker: RequestTracker, is_first_socket: bool) -> Self {
        Self { socket, tracker, is_first_socket, count_replies: OnceLock::new() }
    }

    pub fn set_reply_queue(&self, replies: &ReplyQueue) {
        self.count_replies.get_or_init(|| Box::new(replies.create_reply_count_probe()));
    }

    /// Returns `None` if the socket may have received a modification.
    pub fn take_sample(&self) -> Option<RequestSample> {
        let request_count = self.tracker.count_requests_if_read_only(&self.socket)?;
        let reply_count = self.count_replies.get().map_or(0, |count_replies| count_replies());
        let unanswered_count = request_count.saturating_sub(reply_count);
        Some(RequestSample {
            request_count,
            unanswered_count,
            is_first_socket: self.is_first_socket,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use snapdisk_nbd::Request;

    use super::*;

    /// Encodes the header of a request of `command_type` for 4 KiB.
    fn encode_header(command_type: u8) -> [u8; Request::HEADER_BYTES] {
        let mut header = [0; Request::HEADER_BYTES];
        header[..4].copy_from_slice(&0x2560_9513_u32.to_be_bytes());
        header[7] = command_type;
        header[24..].copy_from_slice(&4096_u32.to_be_bytes());
        header
    }

    #[test]
    fn sample_includes_an_unread_modification_behind_unread_reads() {
        let [read_type, write_type, trim_type] = [0, 1, 4];
        for modification_type in [write_type, trim_type] {
            let (mut kernel_socket, socket) = UnixStream::pair().unwrap();
            let sampler = RequestSampler::new(Arc::new(socket), RequestTracker::default(), true);
            for expected_count in 0..127 {
                assert_eq!(sampler.take_sample().unwrap().unanswered_count, expected_count);
                kernel_socket.write_all(&encode_header(read_type)).unwrap();
            }
            kernel_socket.write_all(&encode_header(modification_type)).unwrap();
            assert_eq!(sampler.take_sample(), None);
        }
    }
}
