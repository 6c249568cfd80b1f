//! The clients of a Unix socket, whose connections another process can take over.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use snapdisk_runtime::Task;
use snapdisk_runtime::system::{create_runtime, create_unread_bytes_probe};
use tokio::net::UnixListener;

use super::socket::{
    InputControl, RequestTracker, STOP_TIMEOUT, create_connection, is_peer_closed,
};
use crate::abandoned_writes::{AbandonedWriteFilter, WriteGuard};
use crate::listener::{MAX_CLIENT_COUNT, Negotiation, SocketServer};
use crate::nbd_gateway::NbdGateway;
use crate::transmission::ConnectionEnd;

const HANDSHAKE_GRACE_PERIOD: Duration = Duration::from_secs(1);
const HANDSHAKE_POLL_INTERVAL: Duration = Duration::from_millis(1);
const START_RETRY_DELAY: Duration = Duration::from_millis(500);

pub struct SocketClients {
    server: SocketServer,
    clients: Vec<Client>,
}

struct Client {
    socket: Arc<UnixStream>,
    write_guard: Arc<WriteGuard>,
    /// Empty during the handshake.
    negotiation: Arc<OnceLock<Negotiation>>,
    /// `None` once it has stopped between two requests.
    task: Option<Task<ConnectionEnd>>,
    input: Arc<InputControl>,
}

impl SocketClients {
    /// Awaits `resume`, and meanwhile records in `inherited` when its requests arrive.
    pub async fn sample_inherited_sockets<T>(
        inherited: &mut [(OwnedFd, Negotiation)],
        resume: impl Future<Output = T>,
    ) -> T {
        let filter = AbandonedWriteFilter::new(create_runtime(), None, false, false);
        let restore_guard = |(socket, negotiation): &(OwnedFd, Negotiation)| {
            let probe = create_unread_bytes_probe(Arc::new(socket.try_clone().ok()?));
            Some(filter.restore_guard(probe, negotiation.guard.clone()?))
        };
        let guards: Vec<_> = inherited.iter().map(restore_guard).collect();
        let output = filter.sample_sockets_during(resume).await;
        for ((_, negotiation), guard) in inherited.iter_mut().zip(guards) {
            if let Some(guard) = guard {
                negotiation.guard = Some(guard.export_state());
            }
        }
        output
    }

    /// `inherited` is the result of an earlier process's [`SocketClients::stop_connections`].
    pub fn new(gateway: &NbdGateway, inherited: Vec<(OwnedFd, Negotiation)>) -> Self {
        let server = gateway.create_socket_server();
        let clients = inherited
            .into_iter()
            .map(|(socket, it)| Client::new(&server, socket.into(), it.into()));
        Self { clients: clients.collect(), server }
    }

    /// Accepts connections, and continues stopped ones. They outlive the future, but not `self`.
    pub async fn serve_connections(&mut self, listener: &UnixListener) -> Infallible {
        self.clients.iter().for_each(|client| client.input.set_stopping(false));
        loop {
            // A lack of descriptors delays a client, and does not close its connection.
            let server = &self.server;
            if let Err(error) = self.clients.iter_mut().try_for_each(|it| it.start_task(server)) {
                tracing::warn!(%error, "cannot serve a client yet");
                self.clients.retain(|it| it.task.is_some() || !is_peer_closed(&it.socket));
                let runtime = self.server.runtime.clone();
                runtime.timeout(START_RETRY_DELAY, self.wait_for_task()).await.ok();
                continue;
            }
            let has_capacity = self.clients.len() < MAX_CLIENT_COUNT;
            let accept = async { listener.accept().await?.0.into_std() };
            tokio::select! {
                biased;
                () = self.wait_for_task() => {}
                result = accept, if has_capacity => match result {
                    Ok(socket) => self.clients.push(Client::new(&self.server, socket, OnceLock::new())),
                    Err(error) => self.server.handle_accept_error(error).await,
                },
            }
        }
    }

    /// Answers the requests that have been read, and returns the connections once `gateway` can resume.
    /// Cancel-safe.
    pub async fn stop_connections(
        &mut self,
        gateway: &NbdGateway,
    ) -> io::Result<Vec<(BorrowedFd<'_>, Negotiation)>> {
        let SocketServer { runtime, filter, .. } = self.server.clone();
        let deadline = runtime.now() + HANDSHAKE_GRACE_PERIOD;
        let is_negotiated = |client: &Client| client.negotiation.get().is_some();
        while !self.clients.iter().all(is_negotiated) && runtime.now() < deadline {
            let _ = runtime.timeout(HANDSHAKE_POLL_INTERVAL, self.wait_for_task()).await;
        }
        self.clients.retain(is_negotiated);
        self.clients.iter().for_each(|client| client.input.set_stopping(true));
        let wait_for_tasks = async {
            while self.clients.iter().any(|client| client.task.is_some()) {
                self.wait_for_task().await;
            }
            gateway.wait_until_resumable().await;
        };
        runtime.timeout(STOP_TIMEOUT, filter.sample_sockets_during(wait_for_tasks)).await.map_err(
            |_| {
                io::Error::other(format!(
                    "a client's request did not complete within {STOP_TIMEOUT:?}"
                ))
            },
        )?;
        let connections = self.clients.iter().filter_map(|client| {
            let mut negotiation = client.negotiation.get()?.clone();
            negotiation.guard = Some(client.write_guard.export_state());
            Some((client.socket.as_fd(), negotiation))
        });
        Ok(connections.collect())
    }

    /// Unlike a drop, it also ends the connections whose tasks are running on another thread.
    pub fn close_connections(&mut self) {
        for client in self.clients.drain(..) {
            // It fails only if the client has closed the connection.
            client.socket.shutdown(std::net::Shutdown::Both).ok();
        }
    }

    /// Waits until a task ends, and closes its connection unless that has only stopped.
    async fn wait_for_task(&mut self) {
        poll_fn(|context| {
            for (index, client) in self.clients.iter_mut().enumerate() {
                let Some(task) = &mut client.task else { continue };
                let Poll::Ready(end) = task.poll_unpin(context) else { continue };
                client.task = None;
                if end != ConnectionEnd::EndOfInput || !client.input.has_stopped() {
                    self.clients.remove(index);
                }
                return Poll::Ready(());
            }
            Poll::Pending
        })
        .await
    }
}

impl Client {
    fn new(server: &SocketServer, socket: UnixStream, negotiation: OnceLock<Negotiation>) -> Self {
        let socket = Arc::new(socket);
        let probe = create_unread_bytes_probe(socket.clone());
        let write_guard = Arc::new(match negotiation.get().map(|it| it.guard.clone()) {
            None => server.create_guard(probe),
            Some(Some(inherited)) => server.filter.restore_guard(probe, inherited),
            // Its unread requests may be older than any write.
            Some(None) => server.filter.create_guard(probe, 0),
        });
        Self {
            socket,
            write_guard,
            negotiation: Arc::new(negotiation),
            task: None,
            input: Arc::default(),
        }
    }

    fn start_task(&mut self, server: &SocketServer) -> io::Result<()> {
        if self.task.is_none() {
            let negotiation = self.negotiation.clone();
            let is_negotiated = move || negotiation.get().is_some();
            let (connection, input) =
                create_connection(&self.socket, RequestTracker::default(), is_negotiated)?;
            self.input = input.clone();
            let serve = server.clone().serve_client(
                connection,
                self.negotiation.clone(),
                self.write_guard.clone(),
                move |replies| input.set_reply_probe(replies.create_pending_probe()),
            );
            self.task = Some(server.runtime.spawn(serve));
        }
        Ok(())
    }
}
