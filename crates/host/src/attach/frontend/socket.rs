//! Serves a gateway as an NBD server on a Unix socket.

use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use snapdisk_attach::kernel::SocketClients;
use snapdisk_attach::{NbdGateway, Negotiation};
use snapdisk_nbd::NbdUri;

use super::{Failure, Frontend};
use crate::attach::Attachment;
use crate::attach::export_record::ExportRecord;
use crate::attach::temporary_files::create_spill_file;
use crate::error::{HostError, Result};
use crate::socket_file::SocketFile;
use crate::status::StatusPublisher;
use crate::supervisor::{Inheritance, ReadyReport};

pub struct SocketEndpoint {
    socket: SocketFile,
    inherited_clients: Vec<(OwnedFd, Negotiation)>,
}

pub struct SocketFrontend {
    clients: SocketClients,
    _status: Option<StatusPublisher>,
    gateway: NbdGateway,
    socket: SocketFile,
    /// `Some` if this gateway has created the record, and may therefore remove it.
    export_record: Option<ExportRecord>,
    /// See [`Inheritance::default_name_client_count`].
    inherited_client_count: Option<u64>,
}

impl SocketFrontend {
    pub(in crate::attach) fn open_endpoint(
        path: &Path,
        attachment: &mut Attachment<'_>,
    ) -> Result<SocketEndpoint> {
        let inheritance = attachment.saved.inheritance.as_mut();
        let socket = SocketFile::bind(path, inheritance.as_ref().map(|it| it.socket.as_fd()))?;
        let inherited_clients = inheritance.map(|it| std::mem::take(&mut it.clients));
        Ok(SocketEndpoint { socket, inherited_clients: inherited_clients.unwrap_or_default() })
    }
}

#[async_trait]
impl Frontend for SocketFrontend {
    type Endpoint = SocketEndpoint;

    async fn monitor_clients<T: Send>(
        endpoint: &mut SocketEndpoint,
        resume: impl Future<Output = T> + Send,
    ) -> T {
        SocketClients::sample_inherited_sockets(&mut endpoint.inherited_clients, resume).await
    }

    async fn connect_gateway(
        endpoint: SocketEndpoint,
        gateway: NbdGateway,
        attachment: &mut Attachment<'_>,
    ) -> Result<Self, Failure> {
        let SocketEndpoint { socket, inherited_clients } = endpoint;
        let Attachment { options, saved, .. } = attachment;
        let gateway = gateway.with_spill_files(Arc::new(|| Ok(Arc::new(create_spill_file()?))));
        let path = socket.path.display().to_string();
        Ok(Self {
            _status: options.records.publish_status(&gateway, path, None, &options.cluster),
            clients: SocketClients::new(&gateway, inherited_clients),
            gateway,
            socket,
            export_record: None,
            inherited_client_count: saved
                .inheritance
                .take()
                .and_then(|it| it.default_name_client_count),
        })
    }

    fn get_gateway(&self) -> &NbdGateway {
        &self.gateway
    }

    async fn prepare_for_clients(&mut self, attachment: &Attachment<'_>) -> Result<(), Failure> {
        let (path, records) = (&self.socket.path, &attachment.options.records);
        match ExportRecord::create(path, records, &self.gateway, self.inherited_client_count) {
            Err(error) if attachment.is_reloaded => {
                tracing::warn!("the default export name is refused from now on: {error}");
                self.gateway.disable_default_name();
            }
            result => self.export_record = result.map_err(Failure::Detach)?,
        }
        Ok(())
    }

    fn describe_endpoint(&self) -> ReadyReport {
        let address = format!("unix:{}", self.socket.path.display());
        let uri = NbdUri::new(address, self.gateway.get_export_name());
        ReadyReport { uri: Some(uri.to_string()), ..ReadyReport::default() }
    }

    async fn serve_clients(&mut self) {
        match self.clients.serve_connections(&self.socket.listener).await {}
    }

    async fn transfer_clients(&mut self, attachment: &Attachment<'_>) -> Result<HostError> {
        let result = tokio::select! {
            result = self.clients.stop_connections(&self.gateway) => result,
            () = attachment.supervisor.wait_for_transfer_cancellation() => {
                return Ok(HostError::ReloadCancelled);
            }
        };
        Ok(match result {
            Ok(clients) => {
                let client_count = self.gateway.count_default_name_clients();
                attachment.supervisor.replace_program(&Inheritance {
                    clients,
                    default_name_client_count: self.export_record.is_some().then_some(client_count),
                    ..attachment.saved.create_inheritance(self.socket.listener.as_fd())
                })
            }
            Err(cause) => HostError::Io { context: "cannot stop the connections".into(), cause },
        })
    }

    async fn handle_stop_request(&mut self) {
        if let Some(record) = self.export_record.take()
            && !self.gateway.has_default_name_client().await
        {
            record.remove();
        }
    }

    /// Closes the connections, so that clients resend their requests instead of receiving EIO.
    async fn drain_clients(&mut self) -> Result<(), Failure> {
        self.clients.close_connections();
        Ok(())
    }
}
