use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use async_trait::async_trait;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};

use crate::{Connection, Listener, Network, PeerCloseProbe};

/// TCP and Unix sockets.
pub struct SystemNetwork;

#[async_trait]
impl Network for SystemNetwork {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        match address.strip_prefix("unix:") {
            Some(path) => UnixStream::connect(path).await?.try_into(),
            None => TcpStream::connect(address).await?.try_into(),
        }
    }
}

#[async_trait]
impl Listener for TcpListener {
    async fn accept(&self) -> io::Result<Connection> {
        TcpListener::accept(self).await?.0.try_into()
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
        let peer_address = stream.peer_addr()?.to_string();
        let is_peer_closed = create_close_probe(stream.as_fd())?;
        let (reader, writer) = stream.into_split();
        Ok(Self {
            reader: Box::new(reader),
            writer: Box::new(writer),
            peer_address,
            is_peer_closed,
        })
    }
}

impl TryFrom<UnixStream> for Connection {
    type Error = io::Error;

    fn try_from(stream: UnixStream) -> io::Result<Self> {
        let is_peer_closed = create_close_probe(stream.as_fd())?;
        let (reader, writer) = stream.into_split();
        let peer_address = "unix".to_owned();
        Ok(Self {
            reader: Box::new(reader),
            writer: Box::new(writer),
            peer_address,
            is_peer_closed,
        })
    }
}

/// The probe costs one system call, and keeps the socket open until it is dropped.
fn create_close_probe(socket: BorrowedFd<'_>) -> io::Result<PeerCloseProbe> {
    let socket = socket.try_clone_to_owned()?;
    Ok(Arc::new(move || {
        let mut descriptors = [PollFd::new(&socket, PollFlags::RDHUP)];
        poll(&mut descriptors, Some(&Timespec::default())).is_ok_and(|count| count > 0)
    }))
}
