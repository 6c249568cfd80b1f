//! Loopback TCP proxies that can be cut.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::Result;
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

const BUFFER_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkState {
    Open,
    /// Bytes and closes in both directions are delivered when the link opens, as TCP would.
    Blocked,
    /// The target receives requests, but its responses are delayed.
    ResponsesBlocked,
    /// Existing and new connections are closed.
    Reset,
}

pub struct Proxy {
    pub address: SocketAddr,
    state: watch::Sender<LinkState>,
}

impl Proxy {
    /// The proxy stops when it is dropped.
    pub async fn start(target: SocketAddr) -> Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let address = listener.local_addr()?;
        let (state, mut receiver) = watch::channel(LinkState::Open);
        tokio::spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                tokio::select! {
                    Ok((client, _)) = listener.accept() => {
                        connections.spawn(relay_connection(client, target, receiver.clone()));
                    }
                    Some(_) = connections.join_next() => {}
                    result = receiver.changed() => if result.is_err() { return },
                }
            }
        });
        Ok(Self { address, state })
    }

    pub fn set_state(&self, state: LinkState) {
        self.state.send_replace(state);
    }
}

async fn relay_connection(
    mut client: TcpStream,
    target: SocketAddr,
    state: watch::Receiver<LinkState>,
) -> io::Result<()> {
    let allows_requests = |state| matches!(state, LinkState::Open | LinkState::ResponsesBlocked);
    let relay = async {
        wait_for_state(&state, allows_requests).await;
        let mut server = TcpStream::connect(target).await?;
        client.set_nodelay(true)?;
        server.set_nodelay(true)?;
        let ((from_client, to_client), (from_server, to_server)) = (client.split(), server.split());
        tokio::try_join!(
            relay_bytes(from_client, to_server, &state, allows_requests),
            relay_bytes(from_server, to_client, &state, |state| state == LinkState::Open),
        )
    };
    tokio::select! {
        biased;
        () = wait_for_state(&state, |state| state == LinkState::Reset) => Ok(()),
        result = relay => result.map(drop),
    }
}

async fn relay_bytes(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    state: &watch::Receiver<LinkState>,
    is_open: fn(LinkState) -> bool,
) -> io::Result<()> {
    let mut buffer = vec![0; BUFFER_BYTES];
    loop {
        let result = reader.read(&mut buffer).await;
        wait_for_state(state, is_open).await;
        match result? {
            0 => return writer.shutdown().await,
            length => writer.write_all(&buffer[..length]).await?,
        }
    }
}

async fn wait_for_state(state: &watch::Receiver<LinkState>, is_expected: fn(LinkState) -> bool) {
    // An error means that the proxy was dropped, which cancels this task.
    let _ = state.clone().wait_for(|state| is_expected(*state)).await;
}
