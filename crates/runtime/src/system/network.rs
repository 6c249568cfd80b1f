use std::io;
use std::io::ErrorKind::{ConnectionAborted, NotConnected};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::sockopt;
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};

use crate::{Connection, KEEPALIVE_INTERVAL, Listener, Network, PeerCloseProbe, UnreadBytesProbe};

/// NBD has no heartbeat, so only TCP keepalive ends the session of a client whose host is gone. It
/// takes 10 minutes, which a paused virtual machine or a partition has to exceed.
const UNRESPONSIVE_PEER_TIMEOUT_MILLISECONDS: u32 = 600_000;
const OUTGOING_PROBE_COUNT: u32 = 120;

/// Unlike TCP's, this buffer does not grow by itself, and the default of 208 KiB makes the peers of a
/// bulk transfer wake each other several times for each request. The kernel may grant less.
const UNIX_SEND_BUFFER_BYTES: usize = 1 << 20;

/// TCP and Unix sockets.
pub struct SystemNetwork;

#[async_trait]
impl Network for SystemNetwork {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        match address.strip_prefix("unix:") {
            Some(path) => UnixStream::connect(path).await?.try_into(),
            None => create_outgoing_connection(TcpStream::connect(address).await?),
        }
    }
}

#[async_trait]
impl Listener for TcpListener {
    async fn accept(&self) -> io::Result<Connection> {
        loop {
            match TcpListener::accept(self).await.and_then(|(stream, _)| stream.try_into()) {
                // Its peer has reset it in the queue, as a health check does. The next is unaffected.
                Err(error) if matches!(error.kind(), NotConnected | ConnectionAborted) => {}
                result => return result,
            }
        }
    }
}

#[async_trait]
impl Listener for UnixListener {
    async fn accept(&self) -> io::Result<Connection> {
        UnixListener::accept(self).await?.0.try_into()
    }
}

impl TryFrom<TcpStream> for Connection {
    type Error = io::Error;

    fn try_from(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        enable_keepalive(stream.as_fd())?;
        let peer_address = stream.peer_addr()?.to_string();
        let socket = Arc::new(stream.as_fd().try_clone_to_owned()?);
        let (reader, writer) = stream.into_split();
        Ok(Self {
            reader: Box::new(reader),
            writer: Box::new(writer),
            peer_address,
            is_peer_closed: create_close_probe(socket.clone()),
            count_unread_bytes: create_unread_bytes_probe(socket.clone()),
            get_peer_idle_time: Arc::new(move || get_idle_time(&socket)),
        })
    }
}

impl TryFrom<UnixStream> for Connection {
    type Error = io::Error;

    fn try_from(stream: UnixStream) -> io::Result<Self> {
        sockopt::set_socket_send_buffer_size(&stream, UNIX_SEND_BUFFER_BYTES)?;
        let socket = Arc::new(stream.as_fd().try_clone_to_owned()?);
        let (reader, writer) = stream.into_split();
        let peer_address = "unix".to_owned();
        Ok(Self {
            reader: Box::new(reader),
            writer: Box::new(writer),
            peer_address,
            is_peer_closed: create_close_probe(socket.clone()),
            count_unread_bytes: create_unread_bytes_probe(socket),
            get_peer_idle_time: Arc::new(|| Duration::ZERO),
        })
    }
}

/// Makes the kernel end a TCP connection whose peer accepts no sent byte for `timeout`.
pub fn set_send_timeout(socket: impl AsFd, timeout: Duration) -> io::Result<()> {
    Ok(sockopt::set_tcp_user_timeout(socket, timeout.as_millis().try_into().unwrap_or(u32::MAX))?)
}

/// A server that stalls stops reading for any time, and `TCP_USER_TIMEOUT` would also end a
/// connection whose peer only keeps its window closed. So the count of unanswered probes replaces it.
fn create_outgoing_connection(stream: TcpStream) -> io::Result<Connection> {
    let socket = stream.as_fd().try_clone_to_owned()?;
    let connection = stream.try_into()?;
    let timeout = Duration::from_millis(UNRESPONSIVE_PEER_TIMEOUT_MILLISECONDS.into());
    sockopt::set_tcp_keepintvl(&socket, timeout / OUTGOING_PROBE_COUNT)?;
    sockopt::set_tcp_keepcnt(&socket, OUTGOING_PROBE_COUNT)?;
    sockopt::set_tcp_user_timeout(&socket, 0)?;
    Ok(connection)
}

fn enable_keepalive(socket: BorrowedFd<'_>) -> rustix::io::Result<()> {
    sockopt::set_tcp_keepidle(socket, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepintvl(socket, KEEPALIVE_INTERVAL)?;
    // It replaces the limit on the number of probes, which cannot exceed 127.
    sockopt::set_tcp_user_timeout(socket, UNRESPONSIVE_PEER_TIMEOUT_MILLISECONDS)?;
    sockopt::set_socket_keepalive(socket, true)
}

/// The probe costs one system call, and keeps the socket open until it is dropped.
fn create_close_probe(socket: Arc<OwnedFd>) -> PeerCloseProbe {
    Arc::new(move || {
        let mut descriptors = [PollFd::new(&socket, PollFlags::RDHUP)];
        poll(&mut descriptors, Some(&Timespec::default())).is_ok_and(|count| count > 0)
    })
}

/// The probe costs one system call, and keeps the socket open until it is dropped.
pub fn create_unread_bytes_probe(
    socket: Arc<impl AsFd + Send + Sync + 'static>,
) -> UnreadBytesProbe {
    Arc::new(move || {
        rustix::io::ioctl_fionread(&socket).expect("FIONREAD fails only for a listening socket")
    })
}

#[allow(unsafe_code)]
fn get_idle_time(socket: &OwnedFd) -> Duration {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` consists of integers, and the kernel writes at most `length` bytes to it.
    let (result, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (descriptor, output) = (socket.as_raw_fd(), (&raw mut info).cast());
        (libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, output, &mut length), info)
    };
    assert_eq!(result, 0, "TCP_INFO failed: {}", io::Error::last_os_error());
    Duration::from_millis(info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn connection_that_was_reset_in_the_queue_does_not_fail_accept() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let connect = async || TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        sockopt::set_socket_linger(connect().await, Some(Duration::ZERO)).unwrap();
        let client = connect().await;
        let expected = client.local_addr().unwrap().to_string();
        while Listener::accept(&listener).await.unwrap().peer_address != expected {}
    }

    #[tokio::test]
    async fn outgoing_connection_has_no_timeout_for_a_closed_window() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let socket = stream.as_fd().try_clone_to_owned().unwrap();
        let _connection = create_outgoing_connection(stream).unwrap();
        assert_eq!(sockopt::tcp_user_timeout(&socket).unwrap(), 0);
        assert!(sockopt::socket_keepalive(&socket).unwrap());
        let probe_count = sockopt::tcp_keepcnt(&socket).unwrap();
        assert_eq!((sockopt::tcp_keepintvl(&socket).unwrap() * probe_count).as_secs(), 600);
    }

    #[test]
    fn tcp_connection_has_keepalive() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
        runtime.block_on(async {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let socket = stream.as_fd().try_clone_to_owned().unwrap();
            let _connection = Connection::try_from(stream).unwrap();
            assert!(sockopt::socket_keepalive(&socket).unwrap());
            assert_eq!(sockopt::tcp_keepidle(&socket).unwrap(), KEEPALIVE_INTERVAL);
        });
    }
}
