//! A server's options. Each is both a flag and a key of the configuration file.

use std::fmt::Debug;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use humantime::parse_duration;
use serde::de::DeserializeOwned;
use serde::de::value::StrDeserializer;
use serde::{Deserialize, Serialize};
use snapdisk_api::validate_name;
use snapdisk_server::{MemoryOptions, ServerConfig};
use snapdisk_store::{Addressing, S3Config, parse_locations};
use snapdisk_volume::{CommitMode, ConfirmationMode};

use crate::arguments::{Size, parse_address};
use crate::process::{LogFormat, get_host_name};

const SECOND: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_hours(24);
const MAX_MEMORY: Size = Size(1 << 40);
const DEFAULT_REPLICA_DISK: Size = Size(4 << 30);

/// `None` selects the default, so that a flag that is absent leaves the file's value alone.
#[derive(Debug, Default, PartialEq, clap::Args, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// The bucket; repeat it to shard the objects over several buckets
    #[arg(long, value_name = "s3://BUCKET[/PREFIX]")]
    #[serde(default, deserialize_with = "deserialize_one_or_many")]
    pub store: Option<Vec<String>>,
    /// The URL of an S3-compatible service, or one for each --store [default: AWS]
    #[arg(long, value_name = "URL")]
    #[serde(default, deserialize_with = "deserialize_one_or_many")]
    pub store_endpoint: Option<Vec<String>>,
    /// The address for NBD clients, gateways and other servers
    #[arg(long, value_name = "HOST:PORT")]
    pub nbd_listen: Option<String>,
    /// The address for the HTTP API, health checks and metrics
    #[arg(long, value_name = "HOST:PORT")]
    pub api_listen: Option<String>,
    /// The NBD address that others connect to [default: --nbd-listen, with the host name for 0.0.0.0]
    #[arg(long, value_name = "HOST:PORT")]
    pub nbd_advertise: Option<String>,
    /// Identifies the server in `status`, `drain` and `volume move` [default: HOSTNAME-NBD_PORT]
    #[arg(long)]
    pub name: Option<String>,
    /// Set by the global option.
    #[arg(skip)]
    pub credentials: Option<PathBuf>,
    /// Names of credentials that the whole cluster refuses from now on
    #[arg(long, value_name = "NAME[,...]", value_delimiter = ',')]
    pub revoked_credentials: Option<Vec<String>>,
    /// Listen beyond loopback without TLS or authentication
    #[arg(long, num_args = 0, default_missing_value = "true")]
    pub insecure: Option<bool>,
    /// The directory of the disk cache; keep it across restarts, although its loss loses no data [default: ~/.cache/snapdisk/NAME]
    #[arg(long, value_name = "DIR")]
    pub cache_dir: Option<PathBuf>,
    /// The size of the disk cache; 0 turns it off [default: 8GiB]
    #[arg(long, value_name = "SIZE")]
    pub disk_cache: Option<Size>,
    /// The directory for the replicas of `replicated` volumes. Unlike the cache, it holds saved
    /// writes. Without it, the server is in no replica set
    #[arg(long, value_name = "DIR")]
    pub replica_dir: Option<PathBuf>,
    /// The size of the file in --replica-dir [default: 4GiB]
    #[arg(long, value_name = "SIZE")]
    pub replica_disk: Option<Size>,
    /// The same for servers that can fail together; a replica set spans three [default: HOSTNAME]
    #[arg(long, value_name = "NAME")]
    pub failure_domain: Option<String>,
    /// The most memory that the server uses, at least 512MiB; all its budgets follow from it [default: 2GiB]
    #[arg(long, value_name = "SIZE")]
    pub memory_limit: Option<Size>,
    /// The memory for cached blocks and maps [default: Follows from --memory-limit: 256MiB of 2GiB]
    #[arg(long, value_name = "SIZE")]
    pub memory_cache: Option<Size>,
    /// The memory for writes that are not yet in the store [default: Follows from --memory-limit: 256MiB of 2GiB]
    #[arg(long, value_name = "SIZE")]
    pub write_buffer: Option<Size>,
    /// For a new cluster (later, use `settings set`): the time between the scheduled snapshots of a
    /// volume without its own schedule; 0s turns them off [default: 1day]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    #[serde(default, with = "humantime_serde")]
    pub snapshot_interval: Option<Duration>,
    /// For a new cluster: the age at which those snapshots expire [default: 30days]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    #[serde(default, with = "humantime_serde")]
    pub snapshot_retention: Option<Duration>,
    /// The format of the log on standard error [default: text]
    #[arg(long, value_name = "FORMAT")]
    pub log_format: Option<LogFormat>,

    /// [default: AWS_REGION, or us-east-1]
    #[arg(long, value_name = "REGION", help_heading = "S3")]
    pub store_region: Option<String>,
    /// auto, path or virtual-host [default: auto]
    #[arg(long, value_name = "STYLE", value_parser = parse_variant::<Addressing>, help_heading = "S3")]
    pub store_addressing: Option<Addressing>,
    /// Use the EC2 instance role if the environment has no credentials
    #[arg(long, num_args = 0, default_missing_value = "true", help_heading = "S3")]
    pub store_instance_role: Option<bool>,
    /// Sign uploads with SHA-256, for a store that refuses CRC64NVME checksums
    #[arg(long, num_args = 0, default_missing_value = "true", help_heading = "S3")]
    pub store_sign_payload: Option<bool>,
    /// Accept a list of stores or a copied bucket that a start has refused, with the code from its error
    #[arg(long, value_name = "CODE", help_heading = "S3")]
    pub store_confirmation: Option<String>,

    /// shared-log or checkpoint-per-flush [default: shared-log]
    #[arg(long, value_name = "MODE", value_parser = parse_variant::<CommitMode>, help_heading = "Tuning")]
    pub commit_mode: Option<CommitMode>,
    /// Whether to compress blocks [default: true]
    #[arg(long, value_name = "BOOL", help_heading = "Tuning")]
    pub compression: Option<bool>,
    /// Whether forks read their inherited data through other servers' caches [default: true]
    #[arg(long, value_name = "BOOL", help_heading = "Tuning")]
    pub peer_fetches: Option<bool>,
    /// Whether to repeat slow store requests [default: true]
    #[arg(long, value_name = "BOOL", help_heading = "Tuning")]
    pub hedging: Option<bool>,
    /// Whether to move volumes to less loaded servers [default: true]
    #[arg(long, value_name = "BOOL", help_heading = "Tuning")]
    pub rebalancing: Option<bool>,
    /// What confirms that this server owns a volume: peers or store [default: peers]
    #[arg(long, value_name = "MODE", value_parser = parse_variant::<ConfirmationMode>, help_heading = "Tuning")]
    pub confirmation: Option<ConfirmationMode>,
    /// The number of other servers that confirm this server's replies [default: 3]
    #[arg(long, value_name = "COUNT", help_heading = "Tuning")]
    pub confirming_peers: Option<usize>,
    /// Ignored, since peers confirm replies without a clock
    #[arg(long, value_name = "BOOL", help_heading = "Tuning")]
    pub trust_clock: Option<bool>,
    /// Whether overwrites through other connections skip their waits; unsafe behind a proxy, or if a
    /// pause can stop the clocks of a whole replica set [default: false]
    #[arg(long, value_name = "BOOL", help_heading = "Tuning")]
    pub skip_overwrite_waits: Option<bool>,
    /// The limit on NBD, gateway and forwarded connections [default: Follows from --memory-limit, up to 4096]
    #[arg(long, value_name = "COUNT", help_heading = "Tuning")]
    pub max_connections: Option<usize>,
    /// The log entries that may await the store at once [default: 16]
    #[arg(long, value_name = "COUNT", help_heading = "Tuning")]
    pub log_window: Option<usize>,
    /// The bytes that compaction may copy each second [default: Depends on the load: 64MiB with clients, 256MiB without]
    #[arg(long, value_name = "SIZE", help_heading = "Tuning")]
    pub compaction_rate: Option<Size>,
    /// The bytes that checkpoints, maintenance and prefetching may transfer each second
    #[arg(long, value_name = "SIZE", help_heading = "Tuning")]
    pub background_bandwidth: Option<Size>,
    /// Store requests each second for scheduling and collecting idle volumes [default: 2.5]
    #[arg(long, value_name = "RATE", help_heading = "Tuning")]
    pub idle_request_rate: Option<f64>,
    /// Store requests each second for `gc`, `check` and collecting busy volumes [default: 1500]
    #[arg(long, value_name = "RATE", help_heading = "Tuning")]
    pub job_request_rate: Option<f64>,
    /// The time between a busy server's log entries: commit latency against PUTs [default: 23ms]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, help_heading = "Tuning")]
    #[serde(default, with = "humantime_serde")]
    pub log_entry_interval: Option<Duration>,
    /// The age at which a write is made durable without a flush [default: 250ms]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, help_heading = "Tuning")]
    #[serde(default, with = "humantime_serde")]
    pub write_back_delay: Option<Duration>,
    /// The age of a write at which its volume checkpoints [default: 30s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, help_heading = "Tuning")]
    #[serde(default, with = "humantime_serde")]
    pub checkpoint_interval: Option<Duration>,
    /// A failover waits this long; it must be several store round trips [default: 1500ms]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, help_heading = "Tuning")]
    #[serde(default, with = "humantime_serde")]
    pub lease_duration: Option<Duration>,
    /// For a new cluster: the absence of a gateway after which its attachment expires [default: 10m]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, help_heading = "Tuning")]
    #[serde(default, with = "humantime_serde")]
    pub attachment_timeout: Option<Duration>,
    /// The time without a client after which a volume is released [default: 2m]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, help_heading = "Tuning")]
    #[serde(default, with = "humantime_serde")]
    pub idle_release_timeout: Option<Duration>,
    /// The time for moving the volumes away after SIGTERM; the rest are then released [default: 15s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, help_heading = "Tuning")]
    #[serde(default, with = "humantime_serde")]
    pub shutdown_timeout: Option<Duration>,
}

/// Omits the value from serde's `message` for a wrong type, value or variant.
fn remove_quoted_value(message: &str) -> String {
    let mut causes = ["invalid type", "invalid value", "unknown variant"].into_iter();
    match causes.find(|cause| message.starts_with(cause)).zip(message.rsplit_once(", expected ")) {
        Some((cause, (_, expected))) => format!("{cause}, expected {expected}"),
        None => message.to_owned(),
    }
}

impl Settings {
    /// Takes the values that are not set from the file at `path`.
    pub fn merge_file(self, path: Option<&Path>) -> Result<Self> {
        let Some(path) = path else { return Ok(self) };
        let describe_error = || format!("cannot use --config {}", path.display());
        let text = std::fs::read_to_string(path).with_context(describe_error)?;
        self.merge_text(&text).with_context(describe_error)
    }

    fn merge_text(self, text: &str) -> Result<Self> {
        // Parsing as `Self` first gives errors that name the line.
        let file = toml::from_str::<Self>(text).map_err(|error| {
            // The library's own text quotes the line, which may hold a misplaced secret.
            let offset = error.span().map_or(0, |span| span.start);
            let line_number = text.bytes().take(offset).filter(|byte| *byte == b'\n').count() + 1;
            anyhow!("line {line_number}: {}", remove_quoted_value(error.message()))
        })?;
        let mut table = toml::Table::try_from(file)?;
        table.extend(toml::Table::try_from(self)?);
        Ok(table.try_into()?)
    }

    pub fn create_s3_config(&self) -> Result<S3Config> {
        let stores = self
            .store
            .as_ref()
            .context("--store is required, on the command line or in --config")?;
        Ok(S3Config {
            locations: parse_locations(stores, self.store_endpoint.as_deref().unwrap_or_default())?,
            region: self.store_region.clone(),
            addressing: self.store_addressing.unwrap_or_default(),
            is_instance_role_enabled: self.store_instance_role.unwrap_or(false),
            is_payload_signed: self.store_sign_payload.unwrap_or(false),
        })
    }

    /// `bound_address` is the NBD socket's.
    pub fn create_server_config(&self, bound_address: SocketAddr) -> Result<ServerConfig> {
        let host = get_host_name();
        let port = bound_address.port();
        let name = self.name.clone().unwrap_or_else(|| format!("{host}-{port}"));
        validate_name("server", &name)?;
        // No shell expands the file's values, so the files would go to a directory named `~`.
        for (flag, directory) in
            [("cache-dir", &self.cache_dir), ("replica-dir", &self.replica_dir)]
        {
            let Some(directory) = directory else { continue };
            ensure!(
                !directory.starts_with("~"),
                "--{flag} is {directory:?}, but `~` is not expanded; expected an absolute path"
            );
        }
        let address = match &self.nbd_advertise {
            Some(address) => {
                parse_address(address).map_err(|error| anyhow!("--nbd-advertise {error}"))?
            }
            None if bound_address.ip().is_unspecified() => format!("{host}:{port}"),
            None => bound_address.to_string(),
        };
        let mut config = ServerConfig::new(name, address);
        let revoked_names = self.revoked_credentials.iter().flatten().map(|name| name.trim());
        for name in revoked_names.filter(|name| !name.is_empty()) {
            validate_name("revoked credential", name)?;
            config.revoked_credentials.insert(name.to_owned());
        }
        self.apply_sizes(&mut config)?;
        self.apply_durations(&mut config)?;
        self.apply_maintenance(&mut config)?;
        config.connections.skip_overwrite_waits = self.skip_overwrite_waits.unwrap_or_default();
        let ServerConfig { engine, object_cache, store, cluster, .. } = &mut config;
        engine.commit_mode = self.commit_mode.unwrap_or(engine.commit_mode);
        object_cache.is_compression_enabled =
            self.compression.unwrap_or(object_cache.is_compression_enabled);
        object_cache.is_peer_fetch_enabled =
            self.peer_fetches.unwrap_or(object_cache.is_peer_fetch_enabled);
        store.is_hedging_enabled = self.hedging.unwrap_or(store.is_hedging_enabled);
        engine.confirmation = self.confirmation.unwrap_or(engine.confirmation);
        if let Some(count) = check_range("confirming-peers", self.confirming_peers, 1..=5)? {
            cluster.confirming_peer_count = count;
        }
        cluster.rebalance_interval.take_if(|_| self.rebalancing == Some(false));
        let failure_domain = self.failure_domain.as_deref().unwrap_or(&host).trim();
        validate_name("failure domain", failure_domain)?;
        // Two spellings of one domain must not count as two domains.
        cluster.failure_domain = Some(failure_domain.to_ascii_lowercase());
        Ok(config)
    }

    pub fn get_replica_disk_bytes(&self) -> Result<u64> {
        let size = check_range("replica-disk", self.replica_disk, Size(16 << 20)..=Size(1 << 40))?;
        Ok(size.unwrap_or(DEFAULT_REPLICA_DISK).0)
    }

    fn apply_sizes(&self, config: &mut ServerConfig) -> Result<()> {
        let check_size = |flag, value, range| {
            check_range(flag, value, range).map(|it| it.map(|Size(bytes)| bytes))
        };
        config.apply_memory_options(MemoryOptions {
            limit_bytes: check_size(
                "memory-limit",
                self.memory_limit,
                Size(512 << 20)..=Size(1 << 42),
            )?,
            write_buffer_bytes: check_size(
                "write-buffer",
                self.write_buffer,
                Size(1 << 20)..=MAX_MEMORY,
            )?,
            memory_cache_bytes: check_size(
                "memory-cache",
                self.memory_cache,
                Size(0)..=MAX_MEMORY,
            )?,
            max_connection_count: check_range(
                "max-connections",
                self.max_connections,
                1..=1 << 20,
            )?,
        })?;
        let ServerConfig { engine, object_cache, .. } = config;
        if let Some(bytes) = check_size("disk-cache", self.disk_cache, Size(0)..=Size(1 << 46))? {
            object_cache.disk_cache_bytes = bytes;
        }
        if let Some(count) = check_range("log-window", self.log_window, 1..=64)? {
            engine.max_log_entries_in_flight = count;
        }
        Ok(())
    }

    fn apply_maintenance(&self, config: &mut ServerConfig) -> Result<()> {
        let range = Size(1 << 20)..=Size(1 << 40);
        config.object_cache.background_bytes_per_second =
            check_range("background-bandwidth", self.background_bandwidth, range)?
                .and_then(|Size(bytes)| bytes.try_into().ok());
        let maintenance = &mut config.maintenance;
        if let Some(Size(bytes)) =
            check_range("compaction-rate", self.compaction_rate, Size(1 << 10)..=Size(1 << 40))?
        {
            maintenance.compaction.bytes_per_second = bytes;
            maintenance.compaction.idle_rate_factor = 1;
        }
        for (flag, value, target) in [
            (
                "idle-request-rate",
                self.idle_request_rate,
                &mut maintenance.idle_requests_per_second,
            ),
            ("job-request-rate", self.job_request_rate, &mut maintenance.job_requests_per_second),
        ] {
            *target = check_range(flag, value, 0.01..=1e6)?.unwrap_or(*target);
        }
        let schedule = &mut maintenance.schedule;
        let set_seconds = |flag, value, target: &mut u64| {
            check_range(flag, value, SECOND..=36_500 * DAY)
                .map(|value| value.inspect(|duration| *target = duration.as_secs()))
        };
        match self.snapshot_interval {
            Some(Duration::ZERO) => schedule.interval_seconds = 0,
            interval => {
                _ = set_seconds("snapshot-interval", interval, &mut schedule.interval_seconds)?
            }
        }
        set_seconds(
            "snapshot-retention",
            self.snapshot_retention,
            &mut schedule.retention_seconds,
        )?;
        Ok(())
    }

    fn apply_durations(&self, config: &mut ServerConfig) -> Result<()> {
        let ServerConfig { engine, cluster, .. } = config;
        let lease_durations = SECOND / 10..=snapdisk_log::MAX_LEASE_DURATION;
        engine.lease_duration =
            check_range("lease-duration", self.lease_duration, lease_durations)?
                .unwrap_or(engine.lease_duration);
        for (flag, value, minimum, target) in [
            (
                "log-entry-interval",
                self.log_entry_interval,
                SECOND / 1000,
                &mut engine.log_entry_interval,
            ),
            (
                "checkpoint-interval",
                self.checkpoint_interval,
                SECOND / 10,
                &mut engine.checkpoint_interval,
            ),
            (
                "write-back-delay",
                self.write_back_delay,
                Duration::ZERO,
                &mut engine.write_back_delay,
            ),
            ("attachment-timeout", self.attachment_timeout, SECOND, &mut engine.attachment_timeout),
            (
                "idle-release-timeout",
                self.idle_release_timeout,
                SECOND,
                &mut cluster.idle_release_timeout,
            ),
            ("shutdown-timeout", self.shutdown_timeout, SECOND, &mut cluster.shutdown_timeout),
        ] {
            *target = check_range(flag, value, minimum..=365 * DAY)?.unwrap_or(*target);
        }
        Ok(())
    }
}

fn check_range<T: PartialOrd + Debug>(
    flag: &str,
    value: Option<T>,
    range: RangeInclusive<T>,
) -> Result<Option<T>> {
    if let Some(value) = &value {
        ensure!(
            range.contains(value),
            "--{flag} is {value:?}; expected {:?} to {:?}",
            range.start(),
            range.end()
        );
    }
    Ok(value)
}

/// Parses a flag's value with the names that the configuration file uses.
fn parse_variant<T: DeserializeOwned>(text: &str) -> Result<T, serde::de::value::Error> {
    T::deserialize(StrDeserializer::new(text))
}

fn deserialize_one_or_many<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Vec<String>>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected a string or a list of strings")]
    enum OneOrMany {
        One(String),
        Many(Vec<String>),
    }
    Ok(Some(match OneOrMany::deserialize(deserializer)? {
        OneOrMany::One(item) => vec![item],
        OneOrMany::Many(items) => items,
    }))
}

#[cfg(test)]
mod tests;
