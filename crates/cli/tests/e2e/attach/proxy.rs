//! A proxy between a gateway and a cluster, which disturbs their protocol.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use snapdisk_format::LogId;
use snapdisk_format::manifest::Incarnation;
use snapdisk_nbd::option::ReplyType;
use snapdisk_nbd::{HandshakeEvent, ServerHandshake};
use snapdisk_protocol::gateway::{
    Attached, Call, Command, Event, FrameReader, FrameWriter, Opened, Refusal, Resolved, WriteKind,
};
use snapdisk_protocol::{
    Introduction, Service, call_service, decode_message, dial_server, encode_message,
    send_introduction,
};
use snapdisk_runtime::system::SystemNetwork;
use snapdisk_runtime::{Connection, Listener};
use tokio::net::TcpListener;

use crate::harness::Cluster;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ProxyFault {
    /// Empties every acknowledged write that is sent again, as if the gateway had no replay.
    DisableReplay,
    /// Withholds the first write and resets its link, until [`Proxy::deliver_delayed_write`].
    DelayFirstWrite,
    /// Drops every `RecordSectorSize` call.
    DropSectorSizeCalls,
    /// Like `DropSectorSizeCalls`, and also drops every query and detach.
    DropRequestsAfterAttach,
    /// Relays every `RecordSectorSize` call, but not its reply.
    DropSectorSizeReplies,
}

pub struct Proxy {
    /// The only address that the gateway learns.
    pub address: String,
    servers: Vec<String>,
    fault: ProxyFault,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    owner_address: String,
    acknowledged: u64,
    discarded_bytes: usize,
    has_outage_ended: bool,
    has_relayed_sector_size_call: bool,
    delayed_write: Option<(FrameWriter, FrameReader)>,
}

impl Proxy {
    pub async fn start(cluster: &Cluster, fault: ProxyFault) -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy = Arc::new(Self {
            address: listener.local_addr().unwrap().to_string(),
            servers: cluster.servers.iter().map(|server| server.nbd_address.clone()).collect(),
            fault,
            state: Mutex::default(),
        });
        let acceptor = proxy.clone();
        tokio::spawn(async move {
            while let Ok(connection) = Listener::accept(&listener).await {
                // A failure closes the connection, and the gateway tries again.
                tokio::spawn(acceptor.clone().relay_call(connection));
            }
        });
        proxy
    }

    /// Returns the bytes that [`ProxyFault::DisableReplay`] has discarded since the last call.
    pub fn take_discarded_bytes(&self) -> usize {
        std::mem::take(&mut self.state.lock().discarded_bytes)
    }

    /// Returns once the server has ended the write's link, which the gateway has replaced.
    pub async fn deliver_delayed_write(&self) {
        let (mut writer, mut reader) = self.state.lock().delayed_write.take().unwrap();
        writer.write_frames().await.unwrap();
        while reader.read_message::<Event>().await.is_ok() {}
    }

    /// Ends each of the `Drop` faults.
    pub fn end_outage(&self) {
        self.state.lock().has_outage_ended = true;
    }

    /// Reports whether a server has executed a `RecordSectorSize` call.
    pub fn has_relayed_sector_size_call(&self) -> bool {
        self.state.lock().has_relayed_sector_size_call
    }

    async fn relay_sector_size_call(&self, call: &Call) -> Result<Vec<u8>> {
        if self.state.lock().has_outage_ended {
            return self.rewrite_call(call, |(): &mut ()| ()).await;
        }
        let is_dropped = matches!(
            self.fault,
            ProxyFault::DropSectorSizeCalls | ProxyFault::DropRequestsAfterAttach
        );
        ensure!(!is_dropped, "the proxy dropped the call");
        let response = self.rewrite_call(call, |(): &mut ()| ()).await?;
        self.state.lock().has_relayed_sector_size_call = true;
        ensure!(self.fault != ProxyFault::DropSectorSizeReplies, "the proxy dropped the reply");
        Ok(response)
    }

    async fn relay_call(self: Arc<Self>, connection: Connection) -> Result<()> {
        let mut handshake = ServerHandshake::start(connection).await?;
        let call = loop {
            let Some(HandshakeEvent::Other { code, data }) = handshake.read_event().await? else {
                return Ok(());
            };
            if code == Service::Gateway.get_option_code() {
                break decode_message(&data)?;
            }
            ensure!(code == Service::Introduction.get_option_code(), "unexpected option {code:?}");
            let log = self.relay_introduction(decode_message(&data)?).await?;
            handshake.send_reply(ReplyType::ACK, &encode_message(&log)).await?;
        };
        let response = match call {
            Call::Resolve { .. } => {
                self.rewrite_call(&call, |resolved: &mut Resolved| resolved.servers.clear()).await?
            }
            Call::Attach(_) => {
                let rewrite = |attached: &mut Attached| self.hide_owner(&mut attached.owner);
                self.rewrite_call(&call, rewrite).await?
            }
            Call::RecordSectorSize { .. } => self.relay_sector_size_call(&call).await?,
            Call::Open(_) => return self.relay_link(handshake, &call).await,
            _ => self.rewrite_call(&call, |owner| self.hide_owner(owner)).await?,
        };
        Ok(handshake.send_reply(ReplyType::ACK, &response).await?)
    }

    /// The proxy chooses the server of each call, so it ignores the introduction's recipient.
    async fn relay_introduction(&self, introduction: Introduction) -> Result<LogId> {
        let introduction = Introduction { recipient: None, ..introduction };
        let attempts = self.servers.iter().map(|address| {
            Box::pin(async move {
                send_introduction(&mut dial_server(&SystemNetwork, address).await?, introduction)
                    .await
            })
        });
        Ok(futures::future::select_ok(attempts).await?.0)
    }

    fn hide_owner(&self, owner: &mut Incarnation) {
        self.state.lock().owner_address =
            std::mem::replace(&mut owner.address, self.address.clone());
    }

    async fn rewrite_call<T: DeserializeOwned + serde::Serialize>(
        &self,
        call: &Call,
        rewrite: impl FnOnce(&mut T),
    ) -> Result<Vec<u8>> {
        let attempts = self.servers.iter().map(|address| Box::pin(call_server::<T>(address, call)));
        let ((mut result, _), _) = futures::future::select_ok(attempts).await?;
        if let Ok(output) = &mut result {
            rewrite(output);
        }
        Ok(encode_message(&result))
    }

    async fn relay_link(&self, mut handshake: ServerHandshake, call: &Call) -> Result<()> {
        let address = self.state.lock().owner_address.clone();
        let (result, server) = call_server::<Opened>(&address, call).await?;
        handshake.send_reply(ReplyType::ACK, &encode_message(&result)).await?;
        result.context("the server refused the link")?;
        let gateway = handshake.into_connection();
        let (mut to_server, mut from_server) =
            (FrameWriter::new(server.writer), FrameReader::new(server.reader));
        tokio::select! {
            result = self.relay_events(&mut from_server, FrameWriter::new(gateway.writer)) => result?,
            result = self.relay_commands(FrameReader::new(gateway.reader), &mut to_server) => result?,
        }
        self.state.lock().delayed_write = Some((to_server, from_server));
        Ok(())
    }

    /// Succeeds when `writer` holds the write to delay.
    async fn relay_commands(
        &self,
        mut reader: FrameReader,
        writer: &mut FrameWriter,
    ) -> Result<()> {
        loop {
            let (mut command, length) = reader.read_message().await?;
            let mut payload = reader.read_payload(length).await?;
            if self.fault == ProxyFault::DropRequestsAfterAttach
                && matches!(command, Command::Query { .. } | Command::Detach)
                && !self.state.lock().has_outage_ended
            {
                continue;
            }
            if let Command::Write { number, kind, .. } = &mut command {
                let mut state = self.state.lock();
                match self.fault {
                    ProxyFault::DisableReplay if *number <= state.acknowledged => {
                        state.discarded_bytes += payload.len();
                        (*kind, payload) = (WriteKind::Zeros { length: 0 }, Bytes::new());
                    }
                    ProxyFault::DelayFirstWrite if state.delayed_write.is_none() => {
                        writer.push_frame(&command, payload);
                        return Ok(());
                    }
                    _ => {}
                }
            }
            writer.push_frame(&command, payload);
            writer.write_frames().await?;
        }
    }

    async fn relay_events(&self, reader: &mut FrameReader, mut writer: FrameWriter) -> Result<()> {
        loop {
            let (event, length) = reader.read_message().await?;
            let payload = reader.read_payload(length).await?;
            match event {
                Event::Servers(_) => continue,
                Event::Progress(progress) => {
                    let mut state = self.state.lock();
                    state.acknowledged = state.acknowledged.max(progress.applied);
                }
                _ => {}
            }
            writer.push_frame(&event, payload);
            writer.write_frames().await?;
        }
    }
}

async fn call_server<T: DeserializeOwned>(
    address: &str,
    call: &Call,
) -> Result<(Result<T, Refusal>, Connection)> {
    let mut handshake = dial_server(&SystemNetwork, address).await?;
    let result = call_service(&mut handshake, Service::Gateway, call).await?;
    Ok((result, handshake.into_connection()))
}
