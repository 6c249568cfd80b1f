//! The three kinds of export name, and the handshake options that use them.

use snapdisk_api::{Access, ApiError, ErrorCode, Grant, PageRequest};
use snapdisk_engine::catalog::{find_snapshot, find_volume};
use snapdisk_engine::reader::SnapshotReader;
use snapdisk_format::ExportToken;
use snapdisk_nbd::option::ReplyType;
use snapdisk_nbd::{ExportInfo, ServerHandshake};
use tokio::sync::OwnedSemaphorePermit;

use super::backend::{Backend, Binding, Origin};
use super::dispatcher::{Dispatcher, Role};
use super::local::create_stale_token_error;
use super::snapshot::SnapshotBackend;
use super::write_history::ConnectionId;
use super::{ConnectionError, SocketMonitor};
use crate::Server;
use crate::admission::CallSubject;
use crate::server::Phase;

/// LIST stops after this many names, because each costs a store request.
const MAX_LISTED_COUNT: usize = 1000;

#[derive(Debug, PartialEq, Eq)]
enum ExportKind<'a> {
    /// `NAME`: a write is acknowledged when it is durable, so reconnecting is always safe.
    WriteThrough,
    /// `NAME+TOKEN`: the token changes when acknowledged writes may have been lost.
    WriteBack(ExportToken),
    /// `NAME@SNAPSHOT`
    Snapshot(&'a str),
}

/// Returns the volume's name, and the kind of export.
fn parse_export_name(export_name: &str) -> Result<(&str, ExportKind<'_>), ApiError> {
    if let Some((volume, snapshot)) = export_name.split_once('@') {
        return Ok((volume, ExportKind::Snapshot(snapshot)));
    }
    let Some((volume, token)) = export_name.split_once('+') else {
        return Ok((export_name, ExportKind::WriteThrough));
    };
    let token = token.parse().map_err(|_| {
        let message = format!("export token {token:?} is not a hexadecimal number of 16 digits");
        ApiError::new(ErrorCode::InvalidArgument, message)
    })?;
    Ok((volume, ExportKind::WriteBack(token)))
}

/// An export whose handshake only lacks the final reply.
pub(crate) struct OpenExport {
    info: ExportInfo,
    role: Role,
    backend: Backend,
    origin: Origin,
    _permit: OwnedSemaphorePermit,
}

impl Server {
    /// Lists the bare names, since a token is a client's record of what it has mounted.
    pub(crate) async fn list_exports(
        &self,
        handshake: &mut ServerHandshake,
        grant: &Grant,
    ) -> Result<(), ConnectionError> {
        let list = async {
            let mut names = Vec::new();
            let mut request = PageRequest::default();
            loop {
                let is_permitted = |name: &str| grant.permits(Access::Read, name);
                let page = self.list_selected_volumes(&request, is_permitted).await?;
                names.extend(page.items.into_iter().map(|volume| volume.name));
                request.cursor = page.next_cursor;
                if request.cursor.is_none() || names.len() >= MAX_LISTED_COUNT {
                    return Ok(names);
                }
            }
        };
        if let Some(names) = self.reject_on_error(handshake, list).await? {
            handshake.send_export_list(&names).await?;
        }
        Ok(())
    }

    /// Answers from the manifest, without acquiring the volume.
    pub(crate) async fn describe_export(
        &self,
        handshake: &mut ServerHandshake,
        grant: &Grant,
        export_name: &str,
    ) -> Result<(), ConnectionError> {
        let describe = async {
            let (name, kind) = parse_export_name(export_name)?;
            grant.authorize_volume(Access::Read, name)?;
            let _memory = self.admit_handshake(name).await;
            let manifest = find_volume(&self.store, name).await?;
            match kind {
                ExportKind::Snapshot(snapshot) => {
                    Ok(ExportInfo::new(find_snapshot(&manifest, snapshot)?.size_bytes, true))
                }
                ExportKind::WriteBack(token) if token != manifest.token => {
                    Err(create_stale_token_error(name))
                }
                _ => {
                    let is_read_only =
                        manifest.attachment.is_some() || !grant.permits(Access::Write, name);
                    Ok(ExportInfo::new(manifest.size_bytes, is_read_only))
                }
            }
        };
        if let Some(info) = self.reject_on_error(handshake, describe).await? {
            handshake.send_export_info(&info).await?;
        }
        Ok(())
    }

    /// Returns `None` after refusing the option.
    pub(crate) async fn open_export(
        &self,
        handshake: &mut ServerHandshake,
        grant: &Grant,
        export_name: &str,
        monitor: &SocketMonitor,
    ) -> Result<Option<OpenExport>, ConnectionError> {
        let origin = Origin::new(monitor.clone());
        self.reject_on_error(handshake, self.open_named_export(grant, export_name, origin)).await
    }

    pub(crate) async fn serve_client(
        &self,
        handshake: ServerHandshake,
        export: OpenExport,
    ) -> Result<(), ConnectionError> {
        let OpenExport { info, role, backend, origin, _permit } = export;
        origin.monitor.record_no_requests();
        let transmission = handshake.accept_export(&info).await?;
        Dispatcher::serve(self, transmission, origin, role, backend).await
    }

    async fn open_named_export(
        &self,
        grant: &Grant,
        export_name: &str,
        origin: Origin,
    ) -> Result<OpenExport, ApiError> {
        if self.get_phase() >= Phase::Stopping {
            return Err(self.create_stopping_error());
        }
        let _permit = self.reserve_connection()?;
        let (name, kind) = parse_export_name(export_name)?;
        grant.authorize_volume(Access::Read, name)?;
        let _memory = self.admit_handshake(name).await;
        let manifest = find_volume(&self.store, name).await?;
        let token = match kind {
            ExportKind::Snapshot(snapshot) => {
                let snapshot = find_snapshot(&manifest, snapshot)?;
                let reader = SnapshotReader::new(self.storage.clone(), manifest.id, snapshot);
                let backend =
                    SnapshotBackend { server: self.clone(), reader, origin: origin.clone() };
                return Ok(OpenExport {
                    info: ExportInfo::new(snapshot.size_bytes, true),
                    role: Role::SnapshotClient { size_bytes: snapshot.size_bytes },
                    backend: Backend::Snapshot(backend),
                    origin,
                    _permit,
                });
            }
            // A token never comes back, so a stale one need not acquire the volume to be refused.
            ExportKind::WriteBack(token) if token != manifest.token => {
                self.runtime.count_event("stale_token_refused");
                return Err(create_stale_token_error(name));
            }
            ExportKind::WriteBack(token) => Some(token),
            ExportKind::WriteThrough => None,
        };
        let connection = ConnectionId(self.runtime.random_u64());
        let binding = Binding { volume: manifest.id, token, connection, has_written: false };
        let (backend, view) = self.open_backend(binding, &origin, Some(manifest)).await?;
        let is_read_only = view.is_attached || !grant.permits(Access::Write, name);
        let role = Role::VolumeClient {
            binding: Binding { token: Some(view.token), ..binding },
            is_write_through: token.is_none(),
            is_read_only,
        };
        let info = ExportInfo::new(view.size_bytes, is_read_only);
        Ok(OpenExport { info, role, backend, origin, _permit })
    }

    async fn admit_handshake(&self, volume_name: &str) -> OwnedSemaphorePermit {
        self.connections.admission.admit_call(CallSubject::VolumeName(volume_name.to_owned())).await
    }

    /// Runs the work of an option, and refuses the option if that fails or times out.
    async fn reject_on_error<T>(
        &self,
        handshake: &mut ServerHandshake,
        work: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<Option<T>, ConnectionError> {
        let error = match self.runtime.timeout(self.config.cluster.request_timeout, work).await {
            Ok(Ok(output)) => return Ok(Some(output)),
            Ok(Err(error)) => error,
            Err(timeout) => ApiError::new(ErrorCode::Unavailable, format!("the request {timeout}")),
        };
        let reply_type = match error.code {
            ErrorCode::LimitExceeded | ErrorCode::PermissionDenied => ReplyType::ERR_POLICY,
            ErrorCode::Unavailable if self.get_phase() >= Phase::Stopping => {
                ReplyType::ERR_SHUTDOWN
            }
            _ => ReplyType::ERR_UNKNOWN,
        };
        tracing::info!(peer = handshake.get_connection().peer_address, %error, "refused an export");
        handshake.reject(reply_type, &error.message).await?;
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_the_three_export_kinds() {
        assert_eq!(parse_export_name("a"), Ok(("a", ExportKind::WriteThrough)));
        assert_eq!(parse_export_name("a+1f"), Ok(("a", ExportKind::WriteBack(ExportToken(31)))));
        assert_eq!(parse_export_name("a@b"), Ok(("a", ExportKind::Snapshot("b"))));
        assert_eq!(parse_export_name("a+").unwrap_err().code, ErrorCode::InvalidArgument);
    }
}
