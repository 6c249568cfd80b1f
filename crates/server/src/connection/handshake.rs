//! The handshake options that use export names.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use snapdisk_api::{Access, ApiError, ErrorCode, Grant, PageRequest, VolumeFilter};
use snapdisk_blockmap::reader::SnapshotReader;
use snapdisk_catalog::{BareName, find_content_source, find_required_reset_id, find_snapshot};
use snapdisk_cluster::{ConnectionId, Node, Phase};
use snapdisk_format::manifest::Manifest;
use snapdisk_nbd::option::ReplyType;
use snapdisk_nbd::{ExportInfo, ServerHandshake};
use snapdisk_records::{Versioned, read_manifest};
use snapdisk_runtime::FairPermit;
use tokio::sync::OwnedSemaphorePermit;

use super::backend::Backend;
use super::context::ConnectionContext;
use super::dispatcher::{Dispatcher, Role};
use super::error::ConnectionError;
use super::export_name::ExportName;
use super::link::Binding;
use super::local::LocalBackend;
use super::origin::Origin;
use super::registration::{ClientRegistry, RegisteredClient};
use super::socket_monitor::SocketMonitor;
use crate::admission::{CallAdmission, CallSubject};
use crate::export_uri::format_export_uri;
use crate::grant_scope::GrantScope;
use crate::listing::VolumeLister;

/// LIST stops after this many names, because each costs a store request.
const MAX_LISTED_COUNT: usize = 1000;
/// A client does not wait until its DISC is in the store, so the next client waits this long for it.
const DISCONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const DISCONNECT_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// An export whose handshake only lacks the final reply.
pub(crate) struct OpenExport {
    content: OpenContent,
    /// For a name without a token.
    client: Option<RegisteredClient>,
    origin: Origin,
    _permit: OwnedSemaphorePermit,
}

struct OpenContent {
    info: ExportInfo,
    role: Role,
    backend: Backend,
}

fn may_write(grant: &Grant, manifest: &Manifest) -> bool {
    grant.permits_volume(Access::Attach, &manifest.name, manifest.get_grant_tenant())
}

/// Serves plain NBD clients.
pub(crate) struct ClientService {
    context: Arc<ConnectionContext>,
    node: Arc<Node>,
    admission: Arc<CallAdmission>,
    lister: VolumeLister,
    clients: ClientRegistry,
}

impl ClientService {
    pub fn new(
        context: Arc<ConnectionContext>,
        admission: Arc<CallAdmission>,
        lister: VolumeLister,
    ) -> Self {
        let node = context.cluster.node.clone();
        let clients = ClientRegistry::new(node.runtime.clone(), node.store.clone());
        Self { context, node, admission, lister, clients }
    }

    /// Lists the bare names, since a token is a client's record of what it has mounted.
    pub async fn list_exports(
        &self,
        handshake: &mut ServerHandshake,
        grant: &Grant,
    ) -> Result<(), ConnectionError> {
        let list = async {
            let mut names = Vec::new();
            let mut request = PageRequest::default();
            let filter = grant.restrict_filter(VolumeFilter::default())?;
            loop {
                let is_permitted = |name: &str| grant.permits_listing(name);
                let page =
                    self.lister.list_selected_volumes(&request, &filter, is_permitted).await?;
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
    pub async fn describe_export(
        &self,
        handshake: &mut ServerHandshake,
        grant: &Grant,
        export_name: &str,
    ) -> Result<(), ConnectionError> {
        let scope = GrantScope::new(grant, Access::Read);
        let describe = async {
            let name = ExportName::parse(export_name)?;
            let _memory = self.admit_option(&scope.grant, name.volume).await?;
            let manifest =
                find_content_source(&self.node.store, name.volume, name.snapshot).await?;
            name.check_token(&manifest)?;
            if let Some(snapshot) = name.snapshot {
                return Ok(ExportInfo::new(find_snapshot(&manifest, snapshot)?.size_bytes, true));
            }
            let is_read_only = manifest.attachment.is_some() || !may_write(grant, &manifest);
            let info = ExportInfo::new(manifest.size_bytes, is_read_only);
            Ok(info.with_multi_conn(!manifest.settings.is_single_writer))
        };
        if let Some(info) = self.reject_on_error(handshake, scope.run_request(describe)).await? {
            handshake.send_export_info(&info).await?;
        }
        Ok(())
    }

    /// Returns `None` after refusing the option.
    pub async fn open_export(
        &self,
        handshake: &mut ServerHandshake,
        grant: &Grant,
        export_name: &str,
        monitor: &SocketMonitor,
    ) -> Result<Option<OpenExport>, ConnectionError> {
        let origin = Origin::new(monitor.clone());
        let scope = GrantScope::new(grant, Access::Read);
        let open = scope.run_request(self.open_named_export(&scope.grant, export_name, origin));
        self.reject_on_error(handshake, open).await
    }

    pub async fn serve_client(
        &self,
        handshake: ServerHandshake,
        export: OpenExport,
    ) -> Result<(), ConnectionError> {
        let OpenExport { content, client, origin, _permit } = export;
        let OpenContent { info, role, backend } = content;
        origin.monitor.record_no_requests();
        client.iter().for_each(RegisteredClient::record_acceptance);
        let transmission = handshake.accept_export(&info).await?;
        let result =
            Dispatcher::serve(&self.context, transmission, origin.clone(), role, backend).await;
        if let Some(client) = client.filter(|_| origin.has_disconnected.load(Ordering::Relaxed)) {
            client.record_disconnect();
        }
        result
    }

    async fn open_named_export(
        &self,
        grant: &Grant,
        export_name: &str,
        origin: Origin,
    ) -> Result<OpenExport, ApiError> {
        if self.node.get_phase() >= Phase::Stopping {
            return Err(self.node.create_stopping_error());
        }
        let _permit = self.context.registry.reserve_connection()?;
        let name = ExportName::parse(export_name)?;
        let _memory = self.admit_option(grant, name.volume).await?;
        if name.token.is_none() {
            let (content, client) = Box::pin(self.open_bare_name(grant, name, &origin)).await?;
            return Ok(OpenExport { content, client: Some(client), origin, _permit });
        }
        let manifest = find_content_source(&self.node.store, name.volume, name.snapshot).await?;
        name.check_token(&manifest).inspect_err(|error| {
            if error.code == ErrorCode::FailedPrecondition {
                self.node.runtime.mark_coverage("stale_token_refused");
            }
        })?;
        let content = self.open_content(grant, name, &manifest, &origin).await?;
        Ok(OpenExport { content, client: None, origin, _permit })
    }

    /// Opens a name without a token, unless a client of that name may have seen other content.
    async fn open_bare_name(
        &self,
        grant: &Grant,
        name: ExportName<'_>,
        origin: &Origin,
    ) -> Result<(OpenContent, RegisteredClient), ApiError> {
        let bare_name = BareName::new(name.volume, name.snapshot)?;
        let mut deadline = self.node.runtime.now() + DISCONNECT_TIMEOUT;
        loop {
            let is_last_attempt = self.node.runtime.now() >= deadline;
            let (manifest, record) = futures::try_join!(
                find_content_source(&self.node.store, name.volume, name.snapshot),
                bare_name.read_record(&self.node.runtime, &self.node.store)
            )?;
            let content_token = bare_name.find_content_token(&manifest)?;
            let copy_id = self.context.cluster.bucket_copy.find_unreset_copy().await?;
            let reset_id = find_required_reset_id(&self.node.store, copy_id, &manifest).await?;
            if reset_id.is_some() && record.as_ref().is_none_or(|it| it.reset_copy_id != reset_id) {
                let cause = "the volume is in a restored or cloned copy (`snapdisk volume \
                             reset-export --after-restore` accepts all names), so a client of other \
                             content may reconnect";
                return self.refuse_bare_name(name, &bare_name, &manifest, cause);
            }
            if let Some(record) = record.as_ref().filter(|it| !it.permits_content(content_token)) {
                if record.has_lost_client || is_last_attempt {
                    let cause = format!(
                        "the content of {bare_name} has changed, and an earlier client of that name \
                         may reconnect, since it has not sent DISC"
                    );
                    return self.refuse_bare_name(name, &bare_name, &manifest, &cause);
                }
                self.node.runtime.sleep(DISCONNECT_POLL_INTERVAL).await;
                continue;
            }
            let (client, content) = futures::try_join!(
                self.clients.register_client(&bare_name, content_token, record),
                self.open_content(grant, name, &manifest, origin)
            )?;
            if let Some(client) = client
                && self.is_content_unchanged(&manifest, &content).await?
            {
                return Ok((content, client));
            }
            self.node.runtime.mark_coverage("bare_name_opened_again");
            // The next attempt may have to wait for the end of this one's registration.
            deadline = self.node.runtime.now() + DISCONNECT_TIMEOUT;
        }
    }

    /// Reports whether `content`, which was opened after `manifest` was read, continues it.
    async fn is_content_unchanged(
        &self,
        manifest: &Manifest,
        content: &OpenContent,
    ) -> Result<bool, ApiError> {
        Ok(match content.role {
            Role::VolumeClient { binding, .. } if binding.token != Some(manifest.token) => {
                let current = read_manifest(&self.node.store, manifest.id).await?;
                current.get_content_token() == manifest.get_content_token()
            }
            _ => true,
        })
    }

    fn refuse_bare_name<T>(
        &self,
        name: ExportName<'_>,
        bare_name: &BareName,
        manifest: &Manifest,
        cause: &str,
    ) -> Result<T, ApiError> {
        self.node.runtime.mark_coverage("bare_name_refused");
        let export_name = format!("{bare_name}+{}", name.find_current_token(manifest)?);
        let uri = format_export_uri(&self.node, &self.node.nbd_address, &export_name);
        let message = format!(
            "{cause}; connect to {uri} instead, or stop that client and run `snapdisk volume \
             reset-export {bare_name}`"
        );
        Err(ApiError::new(ErrorCode::FailedPrecondition, message))
    }

    async fn open_content(
        &self,
        grant: &Grant,
        ExportName { snapshot, token, .. }: ExportName<'_>,
        manifest: &Versioned<Manifest>,
        origin: &Origin,
    ) -> Result<OpenContent, ApiError> {
        if let Some(snapshot) = snapshot {
            let snapshot = find_snapshot(manifest, snapshot)?;
            let reader = SnapshotReader::new(self.node.object_cache.clone(), manifest.id, snapshot);
            let backend = LocalBackend::open_snapshot(&self.context, reader, origin);
            return Ok(OpenContent {
                info: ExportInfo::new(snapshot.size_bytes, true),
                role: Role::SnapshotClient { size_bytes: snapshot.size_bytes },
                backend: Backend::Local(backend),
            });
        }
        let connection = ConnectionId(self.node.runtime.random_u64());
        let _guard = self.context.registry.register_client(connection);
        let binding = Binding {
            volume: manifest.id,
            token,
            connection,
            has_written: false,
            is_new: true,
            needs_durable_reads: token.is_none(),
            previous_open_time: None,
        };
        let _hint =
            token.map(|_| self.node.get_latest_engine().expect_write_back_session(manifest.id));
        let (backend, view) =
            Backend::open_volume(&self.context, binding, origin, Some(manifest.clone())).await?;
        let is_read_only = view.is_attached || !may_write(grant, manifest);
        let role = Role::VolumeClient {
            binding: Binding { token: Some(view.token), is_new: false, ..binding },
            is_write_through: token.is_none(),
            is_read_only,
            _guard,
        };
        let info =
            ExportInfo::new(view.size_bytes, is_read_only).with_multi_conn(!view.is_single_writer);
        Ok(OpenContent { info, role, backend })
    }

    /// Authorizes an option that reads the manifest of `volume`, and reserves the memory for that.
    async fn admit_option(&self, grant: &Grant, volume: &str) -> Result<FairPermit, ApiError> {
        grant.authorize_volume(Access::Read, volume)?;
        let subject = CallSubject::VolumeName(volume.to_owned());
        Ok(Box::pin(self.admission.admit_call(subject)).await)
    }

    /// Runs the work of an option, and refuses the option if that fails or times out.
    async fn reject_on_error<T>(
        &self,
        handshake: &mut ServerHandshake,
        work: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<Option<T>, ConnectionError> {
        let error = match self.node.runtime.timeout(self.node.config.request_timeout, work).await {
            Ok(Ok(output)) => return Ok(Some(output)),
            Ok(Err(error)) => error,
            Err(timeout) => ApiError::new(ErrorCode::Unavailable, format!("the request {timeout}")),
        };
        let reply_type = match error.code {
            ErrorCode::LimitExceeded | ErrorCode::PermissionDenied => ReplyType::ERR_POLICY,
            ErrorCode::Unavailable if self.node.get_phase() >= Phase::Stopping => {
                ReplyType::ERR_SHUTDOWN
            }
            _ => ReplyType::ERR_UNKNOWN,
        };
        tracing::info!(peer = handshake.get_connection().peer_address, %error, "refused an export");
        handshake.reject(reply_type, &error.message).await?;
        Ok(None)
    }
}
