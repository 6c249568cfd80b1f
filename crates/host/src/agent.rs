//! Runs any number of attachments in one process, and resumes them after its restart.
//!
//! Each call locks the table of attachments only briefly, and then waits for one attachment. So a
//! stalled volume delays no call about another.

mod error_codes;
mod executors;
mod registry;
mod request;
mod slot;
mod transfer;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_runtime::Watch;
use tokio::time::timeout;

use self::error_codes::convert_error;
use self::executors::Executors;
use self::registry::{Registration, Registry};
pub use self::request::AttachmentRequest;
pub(crate) use self::slot::DeviceSupport;
pub use self::slot::{AttachmentInfo, AttachmentState};
use self::slot::{Phase, Slot};
use crate::attach::{AttachOptions, end_interrupted_starts, is_same_endpoint, run_attachment};
use crate::error::{HostError, IoContext, Result};
use crate::inventory::Inventory;
use crate::state::{StateDirectory, StateRecord, StateRoot};
use crate::supervisor::{Inheritance, ReadyReport};
use crate::target::VolumeOrSnapshot;

/// A forced detach discards the writes that it has not saved within this time.
const FORCED_DETACH_TIMEOUT: Duration = Duration::from_secs(5);

pub struct AgentConfig {
    /// Returns the options of an attachment, before its request changes them.
    pub create_options: Box<dyn Fn(VolumeOrSnapshot) -> AttachOptions + Send + Sync>,
    pub inventory: Inventory,
    /// A call that waits this long for its attachment fails, while the attachment continues.
    pub call_timeout: Duration,
}

pub struct Agent {
    config: AgentConfig,
    registry: Arc<Registry>,
    executors: Executors,
    device_support: DeviceSupport,
    slots: Mutex<BTreeMap<String, Arc<Slot>>>,
    is_stopping: AtomicBool,
    /// While it is true, no attachment starts. It is locked after `slots`.
    is_reloading: Watch<bool>,
}

/// The attachment that a `PUT` has found or started, and which has not ended.
enum SlotSelection {
    Matching(Arc<Slot>),
    Detaching(Arc<Slot>),
    /// Whether it matches is unknown until it runs or has ended.
    Starting(Arc<Slot>),
    /// None can start until the reload has ended.
    Reloading,
}

impl Agent {
    pub(crate) async fn open(
        config: AgentConfig,
        listen_path: &Path,
        is_reloaded: bool,
        device_support: DeviceSupport,
    ) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            registry: Arc::new(
                Registry::open(&config.inventory.state, listen_path, is_reloaded).await?,
            ),
            config,
            executors: Executors::start().await.with_context(|| "cannot start a thread".into())?,
            device_support,
            slots: Mutex::default(),
            is_stopping: AtomicBool::new(false),
            is_reloading: Watch::new(false),
        }))
    }

    pub(crate) fn get_state_root(&self) -> &StateRoot {
        &self.config.inventory.state
    }

    pub(crate) fn get_directory(&self) -> &StateDirectory {
        &self.registry.directory
    }

    /// Continues the attachments of the previous process, except failed ones and those in
    /// `suspended_names`. It repeats no `PUT` of a volume, whose caller may have attached it elsewhere or
    /// deleted it since.
    pub(crate) fn resume_attachments(
        self: &Arc<Self>,
        mut inheritances: BTreeMap<String, Inheritance>,
        suspended_names: &BTreeSet<String>,
    ) -> Result<()> {
        for registration in self.registry.load_registrations()? {
            let name = registration.name.clone();
            let inheritance = inheritances.remove(&name);
            let phase = Phase::Resuming { has_inheritance: inheritance.is_some() };
            let options = match &registration.failure {
                Some(failure) => Err(failure.clone()),
                None if suspended_names.contains(&name) => {
                    Err(convert_error(&HostError::RepeatedPanic))
                }
                None => self.create_options(&name, &registration.get_resume_request()),
            };
            let slot = self.create_slot(registration, phase);
            self.slots.lock().insert(name, slot.clone());
            if let Err(error) = options.and_then(|it| self.start_thread(&slot, it, inheritance)) {
                self.end_attachment(&slot, Err(error));
            }
        }
        Ok(())
    }

    /// Attaches `name`, unless it is attached already. A cancellation does not stop the attach.
    pub async fn put_attachment(
        self: &Arc<Self>,
        name: &str,
        request: AttachmentRequest,
    ) -> Result<ReadyReport, ApiError> {
        let put = async {
            loop {
                match self.find_or_start_slot(name, &request)? {
                    SlotSelection::Matching(slot) => return slot.wait_until_ready().await,
                    SlotSelection::Detaching(slot) => drop(slot.wait_until_ended().await),
                    SlotSelection::Reloading => self.is_reloading.wait_until(|it| !it).await,
                    SlotSelection::Starting(slot) => {
                        slot.status.wait_until(|status| !status.is_starting()).await;
                    }
                }
            }
        };
        timeout(self.config.call_timeout, put).await.map_err(|_| self.create_timeout_error(name))?
    }

    pub fn get_attachment(&self, name: &str) -> Result<AttachmentInfo, ApiError> {
        let slot = self.find_slot(name)?.ok_or_else(|| {
            ApiError::new(ErrorCode::NotFound, format!("this agent has no attachment {name}"))
        })?;
        Ok(slot.describe_attachment())
    }

    pub fn list_attachments(&self) -> Vec<AttachmentInfo> {
        self.list_slots().iter().map(|slot| slot.describe_attachment()).collect()
    }

    /// Succeeds once the writes of `name` are durable and it is detached, or if it is not attached.
    /// With `is_forced`, it also removes a failed or stalled attachment, and its retained writes.
    pub async fn delete_attachment(
        self: &Arc<Self>,
        name: &str,
        is_forced: bool,
    ) -> Result<(), ApiError> {
        if let Some(slot) = self.find_slot(name)? {
            self.detach_slot(name, slot, is_forced).await?;
        }
        if is_forced {
            return Ok(());
        }
        let Some(slot) = self.start_cleanup(name)? else { return Ok(()) };
        let result = timeout(self.config.call_timeout, slot.wait_until_ended()).await;
        result.map_err(|_| self.create_timeout_error(name))?
    }

    async fn detach_slot(
        self: &Arc<Self>,
        name: &str,
        slot: Arc<Slot>,
        is_forced: bool,
    ) -> Result<(), ApiError> {
        slot.start_detach();
        if is_forced && timeout(FORCED_DETACH_TIMEOUT, slot.wait_until_ended()).await.is_err() {
            slot.status.update(|status| status.is_abandoned = true);
        }
        let result = timeout(self.config.call_timeout, slot.wait_until_ended()).await;
        match result.map_err(|_| self.create_timeout_error(name))? {
            Err(_) if !slot.has_been_ready() => Ok(()),
            // A `PUT` or another forced `DELETE` has replaced or removed it.
            Err(_) if is_forced && !self.has_slot(&slot) => Ok(()),
            Err(_) if is_forced => self.discard_attachment(slot).await,
            Err(cause) => Err(ApiError::new(
                ErrorCode::FailedPrecondition,
                format!(
                    "{name} has failed, so its unflushed writes may not be saved ({cause}): repeat \
                     its PUT to resume it, or pass force=true to discard it"
                ),
            )),
            Ok(()) => Ok(()),
        }
    }

    /// Refuses new attachments, and returns once all have ended.
    pub(crate) async fn detach_all(&self) -> Result<()> {
        self.is_stopping.store(true, Ordering::Relaxed);
        let detach = async |slot: Arc<Slot>| {
            slot.start_detach();
            let error = slot.wait_until_ended().await.err().filter(|_| slot.has_been_ready())?;
            Some((slot.status.lock().registration.name.clone(), error.into()))
        };
        let failures = join_all(self.list_slots().into_iter().map(detach)).await;
        HostError::check_batch("detach", failures.into_iter().flatten().collect())
    }

    /// Refuses new attachments, and returns once the writes that precede the call are durable.
    pub(crate) async fn flush_all(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        let flush = async |slot: Arc<Slot>| {
            let phase = slot.status.lock().phase.clone();
            if let Phase::Running(gateway) = phase {
                gateway.flush_writes().await.ok();
            }
        };
        join_all(self.list_slots().into_iter().map(flush)).await;
    }

    /// Returns the attachment whose thread or task calls it, without a wait that could deadlock.
    pub(crate) fn find_current_attachment(&self) -> Option<String> {
        let span_id = tracing::Span::current().id()?;
        let slots = self.slots.try_lock_for(Duration::from_millis(100))?;
        let (name, _) = slots.iter().find(|(_, slot)| slot.span.id().as_ref() == Some(&span_id))?;
        Some(name.clone())
    }

    fn list_slots(&self) -> Vec<Arc<Slot>> {
        self.slots.lock().values().cloned().collect()
    }

    fn find_slot(&self, name: &str) -> Result<Option<Arc<Slot>>, ApiError> {
        name.parse::<VolumeOrSnapshot>()?;
        Ok(self.slots.lock().get(name).cloned())
    }

    fn has_slot(&self, slot: &Arc<Slot>) -> bool {
        let name = slot.status.lock().registration.name.clone();
        self.slots.lock().get(&name).is_some_and(|it| Arc::ptr_eq(it, slot))
    }

    fn get_name(&self) -> Option<String> {
        self.get_directory().get_path().file_name().map(|it| it.display().to_string())
    }

    /// Returns the saved states of the attachments `name` that this agent has started.
    fn list_own_records(&self, name: &str) -> Result<Vec<StateRecord>> {
        let (agent, records) = (self.get_name(), self.get_state_root().list_records(name)?);
        Ok(records.into_iter().map(|(_, saved)| saved).filter(|it| it.agent == agent).collect())
    }

    fn create_options(
        &self,
        name: &str,
        request: &AttachmentRequest,
    ) -> Result<AttachOptions, ApiError> {
        let defaults = (self.config.create_options)(name.parse()?);
        request.to_attach_options(AttachOptions { agent: self.get_name(), ..defaults })
    }

    fn create_slot(&self, registration: Registration, phase: Phase) -> Arc<Slot> {
        Arc::new(Slot::new(registration, phase, self.registry.clone(), self.device_support))
    }

    fn find_or_start_slot(
        self: &Arc<Self>,
        name: &str,
        request: &AttachmentRequest,
    ) -> Result<SlotSelection, ApiError> {
        let options = self.create_options(name, request)?;
        let mut slots = self.slots.lock();
        let (mut report, mut failure) = (None, None);
        if let Some(slot) = slots.get(name) {
            let status = slot.status.lock();
            let existing = &status.registration;
            if let Phase::Ended(result) = &status.phase {
                if self.check_retained_writes(existing, &options)? {
                    failure = result.clone().err();
                }
                report.clone_from(&existing.report);
            } else if existing.is_detaching {
                return Ok(SlotSelection::Detaching(slot.clone()));
            } else if status.is_interrupted_start()
                || (status.is_starting() && existing.request.has_other_start(request))
            {
                return Ok(SlotSelection::Starting(slot.clone()));
            } else if existing.request.is_equivalent(request)
                && (request.incoming || !status.is_incoming())
            {
                return Ok(SlotSelection::Matching(slot.clone()));
            } else {
                let body = serde_json::json!(existing.request);
                let message = format!("{name} is attached with another request: {body}");
                return Err(ApiError::new(ErrorCode::AlreadyExists, message));
            }
        }
        if self.is_stopping.load(Ordering::Relaxed) {
            return Err(ApiError::new(ErrorCode::Unavailable, "the agent is stopping"));
        }
        if *self.is_reloading.lock() {
            return Ok(SlotSelection::Reloading);
        }
        // The socket of a failed or resuming attachment is not bound, but its clients may reconnect.
        if let Some(socket) = &request.socket
            && let Some((owner, _)) = slots.iter().find(|(other, slot)| {
                *other != name && slot.status.lock().registration.request.socket == request.socket
            })
        {
            let message = format!("socket {} belongs to attachment {owner}", socket.display());
            return Err(ApiError::new(ErrorCode::InUse, message));
        }
        let registration =
            Registration { report, failure, ..Registration::new(name, request.clone()) };
        self.registry.save_registration(&registration).map_err(|error| convert_error(&error))?;
        let slot = self.create_slot(registration.clone(), Phase::Attaching);
        slots.insert(registration.name, slot.clone());
        drop(slots);
        let result = self.start_thread(&slot, options, None);
        result.inspect_err(|error| self.end_attachment(&slot, Err(error.clone())))?;
        Ok(SlotSelection::Matching(slot))
    }

    /// Fails if the failed attachment `registration` has retained writes that an attach with `options` would
    /// neither resume nor save. Returns true if a restart must not resume the endpoint of `options`, since
    /// it would skip those writes, or report the end of an earlier attachment.
    fn check_retained_writes(
        &self,
        registration: &Registration,
        options: &AttachOptions,
    ) -> Result<bool, ApiError> {
        let name = &registration.name;
        let endpoint = registration.get_reported_endpoint();
        let last_options = endpoint.map(|it| self.create_options(name, &it)).transpose()?;
        let is_last_endpoint = |saved: &StateRecord| {
            last_options.as_ref().is_some_and(|it| is_same_endpoint(it, saved))
        };
        let records = self.get_state_root().list_records(name);
        let records = records.map_err(|error| convert_error(&error))?;
        // A state of format version 4 names no agent until it has been resumed.
        let agent = self.get_name();
        let is_own = |saved: &StateRecord| {
            saved.agent == agent || !saved.is_agent_known && is_last_endpoint(saved)
        };
        // A forced `PUT` leaves the state of an earlier failure, which lacks the later writes.
        let (last_records, other_records): (Vec<_>, Vec<_>) = records
            .into_iter()
            .map(|(_, saved)| saved)
            .filter(|saved| saved.gateway.is_some() && is_own(saved))
            .partition(is_last_endpoint);
        let has_earlier_state = other_records.iter().any(|it| is_same_endpoint(options, it));
        let records = if last_records.is_empty() { &other_records } else { &last_records };
        let Some(saved) = records.iter().find(|saved| !is_same_endpoint(options, saved)) else {
            return Ok(has_earlier_state);
        };
        if options.is_forced {
            return Ok(has_earlier_state || !last_records.is_empty());
        }
        let location =
            saved.get_location().map_or("a device".into(), |it| it.display().to_string());
        let message = format!(
            "{name} has failed on {location}, and may have retained writes: repeat its PUT to resume it, \
             add \"force\": true to save them and attach again, or DELETE it with force=true to discard them"
        );
        Err(ApiError::new(ErrorCode::AlreadyExists, message))
    }

    /// Ends what the cluster may have committed for a `PUT` of `name` that has timed out. The slot, which
    /// is not saved, makes a new `PUT` wait.
    fn start_cleanup(self: &Arc<Self>, name: &str) -> Result<Option<Arc<Slot>>, ApiError> {
        let (name, request) = (name.to_owned(), AttachmentRequest::default());
        let options = self.create_options(&name, &request)?;
        let records = self.list_own_records(&name).map_err(|error| convert_error(&error))?;
        let has_start = records.iter().any(|saved| saved.starting_attachment.is_some());
        let mut slots = self.slots.lock();
        if !has_start || slots.contains_key(&name) {
            return Ok(None);
        }
        let registration = Registration { is_detaching: true, ..Registration::new(&name, request) };
        let slot = self.create_slot(registration, Phase::Resuming { has_inheritance: false });
        slots.insert(name, slot.clone());
        drop(slots);
        let run = async move |_: &Self, slot: &Slot| end_interrupted_starts(&options, slot).await;
        self.spawn_thread(&slot, run)
            .inspect_err(|it| self.end_attachment(&slot, Err(it.clone())))?;
        Ok(Some(slot))
    }

    fn start_thread(
        self: &Arc<Self>,
        slot: &Arc<Slot>,
        options: AttachOptions,
        inheritance: Option<Inheritance>,
    ) -> Result<(), ApiError> {
        self.spawn_thread(slot, async move |agent: &Self, slot: &Slot| {
            agent.run_slot(slot, &options, inheritance).await
        })
    }

    /// The result of `run_slot` ends `slot`.
    fn spawn_thread(
        self: &Arc<Self>,
        slot: &Arc<Slot>,
        run_slot: impl AsyncFnOnce(&Self, &Slot) -> Result<()> + Send + 'static,
    ) -> Result<(), ApiError> {
        let (agent, slot, executor) =
            (self.clone(), slot.clone(), self.executors.select_executor());
        let run = move || {
            let _span = slot.span.enter();
            let result = executor.block_on(run_slot(&agent, &slot));
            agent.end_attachment(&slot, result.map_err(|error| convert_error(&error)));
        };
        let result = std::thread::Builder::new().name("attachment".to_owned()).spawn(run);
        result.map(drop).map_err(|error| {
            ApiError::new(ErrorCode::LimitExceeded, format!("cannot start a thread: {error}"))
        })
    }

    /// Succeeds only after a detach or a handover.
    async fn run_slot(
        &self,
        slot: &Slot,
        options: &AttachOptions,
        inheritance: Option<Inheritance>,
    ) -> Result<()> {
        let result = run_attachment(options, slot, inheritance).await;
        let (registration, is_resuming) = {
            let status = slot.status.lock();
            (status.registration.clone(), matches!(status.phase, Phase::Resuming { .. }))
        };
        // A snapshot has no writes to lose.
        let is_clean = registration.has_ended_cleanly
            || (registration.is_detaching && registration.is_snapshot());
        match result {
            Err(HostError::EndedBeforeResume) if is_clean => {}
            result => {
                result.inspect_err(|error| slot.record_failure(error, options.stall_timeout))?
            }
        }
        if is_resuming && let Err(error) = self.free_endpoint(slot).await {
            tracing::warn!("{error}");
        }
        Ok(())
    }

    /// A failed attachment stays in the table if clients may have used it.
    fn end_attachment(&self, slot: &Slot, result: Result<(), ApiError>) {
        match &result {
            Ok(()) => tracing::info!(parent: &slot.span, "detached"),
            Err(error) => tracing::error!(parent: &slot.span, "{error}"),
        }
        let mut slots = self.slots.lock();
        slot.status.update(|status| {
            let Registration { name, report, .. } = &status.registration;
            if result.is_ok() || report.is_none() {
                self.registry.remove_registration(name);
                slots.remove(name);
            }
            status.phase = Phase::Ended(result);
        });
    }

    /// Frees the device, socket and retained writes of the failed attachment `slot`.
    async fn discard_attachment(self: &Arc<Self>, slot: Arc<Slot>) -> Result<(), ApiError> {
        // At the limit on threads, a nested blocking task of the same runtime would wait for `discard`.
        let (agent, runtime) = (self.clone(), self.executors.select_executor());
        let discard = move || {
            runtime.block_on(agent.free_endpoint(&slot))?;
            let name = slot.status.lock().registration.name.clone();
            // A refused `PUT` may have replaced the request that named the endpoint.
            for saved in agent.list_own_records(&name)? {
                runtime.block_on(agent.free_location(&name, saved.get_location()))?;
            }
            let mut slots = agent.slots.lock();
            if slots.get(&name).is_some_and(|it| Arc::ptr_eq(it, &slot)) {
                agent.registry.remove_registration(&name);
                slots.remove(&name);
            }
            Ok(())
        };
        let result = tokio::task::spawn_blocking(discard).await;
        result.expect("a panic ends the program").map_err(|error| convert_error(&error))
    }

    /// Removes what a process has left of the attachment `slot`, which must not be running.
    async fn free_endpoint(&self, slot: &Slot) -> Result<()> {
        let registration = slot.status.lock().registration.clone();
        let location = match registration.get_reported_endpoint() {
            Some(endpoint) => endpoint.socket.or(endpoint.device.map(Into::into)),
            None => registration.request.socket,
        };
        self.free_location(&registration.name, location).await
    }

    async fn free_location(&self, name: &str, location: Option<PathBuf>) -> Result<()> {
        let agent = self.get_name();
        self.config.inventory.free_attachment(name, location.as_deref(), agent.as_deref()).await
    }

    fn create_timeout_error(&self, name: &str) -> ApiError {
        let timeout = self.config.call_timeout;
        let message = format!(
            "the operation on {name} has not completed within {timeout:?}, and continues: repeat \
             the request"
        );
        ApiError::new(ErrorCode::Unavailable, message)
    }
}
