//! The settings that all servers must agree on. They live in the cluster record.
//!
//! The first server's configuration supplies them. Until a request changes them, a starting server
//! may lengthen a retention or a timeout, but never shorten one, so no configuration loses data.

pub(crate) mod format_conversion;
pub(crate) mod record;
pub(crate) mod upgrade;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use snapdisk_api::{
    ApiError, ClusterSettings, DurabilityClass, ErrorCode, MutationError, RequestId,
    UpdateSettingsRequest, validate_name,
};
use snapdisk_catalog::schedule::{DEFAULT_SCHEDULE, validate_schedule};
use snapdisk_format::Feature;
use snapdisk_format::cluster::{ClusterRecord, Settings, SettingsSource};
use snapdisk_format::manifest::Schedule;
use snapdisk_format::request::SETTINGS_SCOPE;
use snapdisk_records::RequestArchive;
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;
use snapdisk_volume::EngineConfig;

use crate::durability::{decode_durability, encode_durability};
use crate::error::JoinError;
use crate::node::Node;
use crate::settings::record::ClusterRecordCache;

/// An older copy of the record expires no snapshot, since the retention may have grown.
const MAX_RECORD_AGE: Duration = Duration::from_secs(30);
/// After the conversion of format version 1, each server has this long to contribute its retention.
const UPGRADE_GRACE_PERIOD: Duration = Duration::from_secs(5 * 60);
const MAX_REVOKED_COUNT: usize = 10_000;
const SECONDS_PER_YEAR: u64 = 365 * 24 * 3600;

fn get_default_settings() -> Settings {
    Settings {
        schedule: DEFAULT_SCHEDULE,
        attachment_timeout: EngineConfig::default().attachment_timeout,
        revoked_credentials: BTreeSet::new(),
        default_durability: Default::default(),
    }
}

/// Opens the cluster record, and merges the `configured` settings of this server into it.
pub(crate) async fn open_cluster_record(
    runtime: &Runtime,
    store: &Store,
    configured: &Settings,
) -> Result<Arc<ClusterRecordCache>, JoinError> {
    let cache = ClusterRecordCache::open(runtime, store, configured).await?;
    let initial = cache.get_latest();
    let ClusterRecord { settings, settings_source, request_ids, .. } =
        cache.update(|record| merge_settings(record, configured)).await?;
    // The copy is missing or outdated after a change by an earlier release, or an interrupted one.
    if !request_ids.is_empty()
        || !settings.revoked_credentials.is_empty()
        || settings != initial.settings
    {
        cache.save_settings_copy().await?;
    }
    if settings_source.is_retention_unknown() {
        tracing::error!(
            ?settings_source,
            "the retention is unknown; no snapshot expires by the cluster's schedule until \
             `snapdisk settings set --snapshot-retention`"
        );
    } else if settings
        != (Settings { default_durability: settings.default_durability, ..configured.clone() })
        && *configured != get_default_settings()
    {
        tracing::warn!(
            ?configured,
            effective = ?settings,
            "the cluster's settings apply; change them with `snapdisk settings set`"
        );
    }
    Ok(Arc::new(cache))
}

/// Merges the settings of a starting server into `record`.
fn merge_settings(record: &mut ClusterRecord, configured: &Settings) {
    let ClusterRecord { settings, settings_source, .. } = record;
    settings.revoked_credentials.extend(configured.revoked_credentials.iter().cloned());
    if *settings_source == SettingsSource::Request {
        return;
    }
    // A default is a server's own setting only if the server applied it in format version 1.
    let are_defaults_merged = *settings_source == SettingsSource::UpgradedServers;
    let defaults = get_default_settings();
    let Settings { schedule, attachment_timeout, .. } = *configured;
    if are_defaults_merged || attachment_timeout != defaults.attachment_timeout {
        settings.attachment_timeout = settings.attachment_timeout.max(attachment_timeout);
    }
    if schedule.interval_seconds == 0 {
        return;
    }
    let is_explicit = schedule != defaults.schedule;
    let has_own_interval = schedule.interval_seconds != defaults.schedule.interval_seconds;
    let mut is_conflict = false;
    if settings.schedule.interval_seconds == 0 && has_own_interval {
        settings.schedule = schedule;
        is_conflict = true;
    } else if (is_explicit || are_defaults_merged)
        && schedule.retention_seconds > settings.schedule.retention_seconds
    {
        // The cluster's interval stays, also if it cannot keep that many snapshots.
        let extended =
            Schedule { retention_seconds: schedule.retention_seconds, ..settings.schedule };
        match validate_schedule(extended) {
            Ok(()) => settings.schedule = extended,
            Err(_) => is_conflict = true,
        }
    }
    if is_conflict && !settings_source.is_retention_unknown() {
        *settings_source = SettingsSource::ConflictingServers;
    }
}

fn apply_request(
    record: &mut ClusterRecord,
    request: &UpdateSettingsRequest,
) -> Result<(), ApiError> {
    let Settings { schedule, attachment_timeout, revoked_credentials, default_durability } =
        &mut record.settings;
    let check_range = |name, seconds: Option<u64>, min, max| match seconds {
        Some(seconds) if !(min..=max).contains(&seconds) => {
            let message = format!("{name} is {seconds}; expected {min} to {max}");
            Err(ApiError::new(ErrorCode::InvalidArgument, message))
        }
        _ => Ok(seconds),
    };
    let century = 100 * SECONDS_PER_YEAR;
    schedule.interval_seconds =
        check_range("snapshot_interval_seconds", request.snapshot_interval_seconds, 0, century)?
            .unwrap_or(schedule.interval_seconds);
    schedule.retention_seconds =
        check_range("snapshot_retention_seconds", request.snapshot_retention_seconds, 1, century)?
            .unwrap_or(schedule.retention_seconds);
    validate_schedule(*schedule)?;
    let timeout = request.attachment_timeout_seconds;
    *attachment_timeout = check_range("attachment_timeout_seconds", timeout, 1, SECONDS_PER_YEAR)?
        .map_or(*attachment_timeout, Duration::from_secs);
    for name in request.revoke_credentials.iter().chain(&request.reinstate_credentials) {
        validate_name("credential", name)?;
    }
    revoked_credentials.retain(|name| !request.reinstate_credentials.contains(name));
    revoked_credentials.extend(request.revoke_credentials.iter().cloned());
    if revoked_credentials.len() > MAX_REVOKED_COUNT && !request.revoke_credentials.is_empty() {
        let message = format!("at most {MAX_REVOKED_COUNT} credentials can be revoked");
        return Err(ApiError::new(ErrorCode::LimitExceeded, message));
    }
    if let Some(class) = request.default_durability {
        Feature::DefaultDurability
            .require_version(record.format_version, "a default durability")
            .map_err(|error| ApiError::new(ErrorCode::FailedPrecondition, error.to_string()))?;
        *default_durability = decode_durability(class);
    }
    Ok(())
}

fn describe_settings(
    ClusterRecord { settings, settings_source, .. }: ClusterRecord,
) -> ClusterSettings {
    ClusterSettings {
        snapshot_interval_seconds: settings.schedule.interval_seconds,
        snapshot_retention_seconds: settings.schedule.retention_seconds,
        is_expiry_suspended: settings_source.is_retention_unknown(),
        attachment_timeout_seconds: settings.attachment_timeout.as_secs(),
        revoked_credentials: settings.revoked_credentials.into_iter().collect(),
        default_durability: encode_durability(settings.default_durability),
    }
}

/// Reads, updates and applies the cluster's settings.
pub struct SettingsManager {
    node: Arc<Node>,
    cluster_record: Arc<ClusterRecordCache>,
}

impl SettingsManager {
    pub(crate) fn new(node: &Arc<Node>, cluster_record: &Arc<ClusterRecordCache>) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), cluster_record: cluster_record.clone() })
    }

    pub async fn get_settings(&self) -> Result<ClusterSettings, ApiError> {
        Ok(describe_settings(self.cluster_record.refresh().await?.value))
    }

    /// The other servers apply the change at their next read of the cluster record.
    pub async fn update_settings(
        &self,
        request_id: RequestId,
        request: UpdateSettingsRequest,
    ) -> Result<ClusterSettings, ApiError> {
        let edit = |record: &mut ClusterRecord| {
            if !record.request_ids.contains(&request_id.0) {
                apply_request(record, &request)?;
                if request.snapshot_retention_seconds.is_some()
                    || !record.settings_source.is_retention_unknown()
                {
                    record.settings_source = SettingsSource::Request;
                }
                record.request_ids.push(request_id.0);
            }
            Ok::<_, ApiError>(())
        };
        // A refusal is made final by recording the complement of its identifier.
        let refusal_id = !request_id.0;
        let edit_or_refuse = |record: &mut ClusterRecord| {
            let mut edited = record.clone();
            match edit(&mut edited) {
                _ if record.request_ids.contains(&refusal_id) => {}
                Ok(()) => *record = edited,
                Err(error) if error.depends_on_state() => record.request_ids.push(refusal_id),
                Err(error) => return Err(error),
            }
            Ok(())
        };
        let recent_ids = self.cluster_record.refresh().await?.value.request_ids;
        let archive = RequestArchive { store: &self.node.store, scope: SETTINGS_SCOPE };
        archive.check_request(&[&recent_ids], request_id).await?;
        let mut record = self.cluster_record.try_update(edit_or_refuse).await?;
        if record.request_ids.contains(&refusal_id) {
            edit(&mut record)?;
            let message =
                "an earlier attempt of this request was refused; use a new idempotency key";
            return Err(ApiError::new(ErrorCode::FailedPrecondition, message));
        }
        self.apply_settings();
        self.cluster_record.save_settings_copy().await?;
        Ok(describe_settings(record))
    }

    /// Adds a request to the cluster record that changes no setting, and that no backup has.
    pub async fn record_restore(&self) -> Result<(), ApiError> {
        self.commit_own_request(|_| ()).await
    }

    /// Sets the schedule of snapshots, and suspends their expiry until a request states the retention.
    pub async fn set_unconfirmed_schedule(&self, schedule: Schedule) -> Result<(), ApiError> {
        // The other servers would take the source `Recovery` for a loss of the record.
        let source = SettingsSource::ConflictingServers;
        self.commit_own_request(|it| {
            (it.settings.schedule, it.settings_source) = (schedule, source)
        })
        .await
    }

    async fn commit_own_request(
        &self,
        change: impl Fn(&mut ClusterRecord),
    ) -> Result<(), ApiError> {
        let id = self.node.runtime.random_u64();
        let edit = |record: &mut ClusterRecord| {
            if !record.request_ids.contains(&id) {
                change(record);
                record.request_ids.push(id);
            }
        };
        self.cluster_record.update(edit).await?;
        Ok(self.cluster_record.save_settings_copy().await?)
    }

    /// Returns the schedule of the volumes that have none of their own.
    pub fn get_cluster_schedule(&self) -> Schedule {
        self.cluster_record.get_latest().settings.schedule
    }

    /// Returns a time at or after which this server's copy of the settings was current.
    pub fn get_read_time(&self) -> snapdisk_runtime::Instant {
        self.cluster_record.get_read_time()
    }

    /// Returns the class of a new volume whose request names none.
    pub fn get_default_durability(&self) -> DurabilityClass {
        encode_durability(self.cluster_record.get_latest().settings.default_durability)
    }

    /// Returns whether snapshots may expire by [`Self::get_cluster_schedule`].
    pub fn is_cluster_retention_confirmed(&self) -> bool {
        let (record, now) = (self.cluster_record.get_latest(), self.node.runtime.now());
        now < self.cluster_record.get_read_time() + MAX_RECORD_AGE
            && match record.settings_source {
                SettingsSource::FirstServer | SettingsSource::Request => true,
                SettingsSource::UpgradedServers => {
                    now >= self.cluster_record.get_activation_time() + UPGRADE_GRACE_PERIOD
                }
                SettingsSource::Recovery | SettingsSource::ConflictingServers => false,
            }
    }

    /// Passes the settings to the components that do not read the cluster record.
    pub(crate) fn apply_settings(&self) {
        let engine = self.node.get_latest_engine();
        self.cluster_record.inspect_latest(|ClusterRecord { settings, .. }| {
            engine.set_attachment_timeout(settings.attachment_timeout);
        });
        self.apply_revocations();
    }

    /// Applies every revocation that is older than `max_age`.
    pub async fn refresh_revocations(&self, max_age: Duration) -> Result<(), ApiError> {
        if self.node.runtime.now() - self.get_read_time() >= max_age {
            self.cluster_record.refresh().await?;
        }
        self.apply_revocations();
        Ok(())
    }

    fn apply_revocations(&self) {
        if let Some(authenticator) = &self.node.authenticator {
            self.cluster_record.inspect_latest(|ClusterRecord { settings, .. }| {
                authenticator.set_revoked_names(&settings.revoked_credentials);
            });
        }
    }
}
