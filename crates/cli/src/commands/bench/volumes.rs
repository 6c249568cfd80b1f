//! Creates the volumes and gateways of a run, and removes them afterwards.

use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use futures::future::join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use snapdisk_api::client::Client;
use snapdisk_api::{CreateVolumeRequest, DeleteVolumeRequest, ErrorCode, ServerState, VolumeInfo};
use snapdisk_nbd::NbdUri;
use snapdisk_runtime::system::create_runtime;
use snapdisk_workload::CacheMode;
use snapdisk_workload::load::{ExportResolver, ResolveError};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use super::Options;
use crate::client::ClientOptions;
use crate::process::{kill_with_parent, stop_child};

const MAX_CONCURRENT_CALLS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ExportKind {
    /// The write-back export NAME+TOKEN
    Direct,
    /// The export NAME
    WriteThrough,
    /// One `snapdisk attach --socket` process for each volume
    Gateway,
}

pub struct Export {
    pub name: String,
    pub resolver: Box<dyn ExportResolver>,
}

/// The resources that a run must delete, also after it failed or was interrupted.
#[derive(Default)]
pub struct Volumes {
    client: Option<Client>,
    temporary_names: Vec<String>,
    gateways: Vec<Child>,
    socket_directory: Option<TempDir>,
}

impl Volumes {
    pub async fn prepare(
        &mut self,
        options: &Options,
        volume_count: usize,
        client_options: &ClientOptions,
    ) -> Result<Vec<Export>> {
        if !options.uri.is_empty() {
            // The name also seeds the offsets, so it must not depend on the address or the token.
            let exports = options.uri.iter().enumerate().map(|(index, uri)| Export {
                name: format!("uri-{index}"),
                resolver: Box::new(uri.clone()),
            });
            return Ok(exports.collect());
        }
        let client = self.client.insert(client_options.create_client()?).clone();
        let mut servers = options.server.clone();
        if servers.is_empty() {
            let members = client.get_status().await?.servers.into_iter();
            let serving = members.filter(|server| server.state == ServerState::Serving);
            servers.extend(serving.map(|server| server.nbd_address));
        }
        ensure!(!servers.is_empty(), "the cluster has no server that takes new volumes");
        let volumes = self.create_volumes(&client, options, volume_count).await?;
        if options.via == ExportKind::Gateway {
            return self.start_gateways(&volumes, &servers, client_options).await;
        }
        let exports = volumes.into_iter().zip(servers.iter().cycle()).map(|(volume, address)| {
            let resolver = ClusterExport {
                client: client.clone(),
                first_address: address.clone(),
                is_write_back: options.via == ExportKind::Direct,
                may_fail_over: options.reconnect_after.is_some(),
                is_first_call: AtomicBool::new(true),
                volume,
            };
            Export { name: resolver.volume.name.clone(), resolver: Box::new(resolver) }
        });
        Ok(exports.collect())
    }

    /// Tries every volume, and returns the first error.
    pub async fn remove(&mut self) -> Result<()> {
        join_all(self.gateways.iter_mut().map(stop_child)).await;
        let Some(client) = &self.client else { return Ok(()) };
        let request = DeleteVolumeRequest { with_snapshots: true, force: true };
        let deletions = stream::iter(&self.temporary_names).map(async |name| {
            match client.delete_volume(name, &request).await {
                Err(error) if error.code == ErrorCode::NotFound => Ok(()),
                result => result.with_context(|| format!("cannot delete volume {name}")),
            }
        });
        deletions
            .buffer_unordered(MAX_CONCURRENT_CALLS)
            .collect::<Vec<_>>()
            .await
            .into_iter()
            .collect()
    }

    async fn create_volumes(
        &mut self,
        client: &Client,
        options: &Options,
        volume_count: usize,
    ) -> Result<Vec<VolumeInfo>> {
        let random_prefix = || format!("bench-{:012x}", create_runtime().random_u64() >> 16);
        let prefix = options.name.clone().unwrap_or_else(random_prefix);
        let calls = stream::iter(0..volume_count).map(async |index| {
            let name = format!("{prefix}-{index}");
            match options.existing {
                true => client.get_volume(&name).await,
                false => {
                    let &Options { size: size_bytes, durability, .. } = options;
                    client
                        .create_volume(&CreateVolumeRequest {
                            name,
                            size_bytes,
                            // The report names the class, so the cluster's default must not apply.
                            durability: Some(durability.unwrap_or_default()),
                            ..Default::default()
                        })
                        .await
                }
            }
        });
        // Only a volume that this run has certainly created is deleted, so every call is awaited.
        let mut results = calls.buffered(MAX_CONCURRENT_CALLS);
        let mut volumes = Vec::new();
        while let Some(result) = results.next().await {
            if let Ok(volume) = &result
                && !(options.keep || options.existing)
            {
                self.temporary_names.push(volume.name.clone());
            }
            volumes.push(result);
        }
        Ok(volumes.into_iter().collect::<Result<_, _>>()?)
    }

    async fn start_gateways(
        &mut self,
        volumes: &[VolumeInfo],
        servers: &[String],
        client_options: &ClientOptions,
    ) -> Result<Vec<Export>> {
        let directory = self.socket_directory.insert(TempDir::new()?).path();
        let gateways = &mut self.gateways;
        let starts = stream::iter(volumes.iter().enumerate()).map(|(index, volume)| {
            let mut command = Command::new(std::env::current_exe()?);
            command
                .args(["attach", &volume.name, "--server", &servers.join(","), "--socket"])
                .arg(directory.join(index.to_string()))
                .env("RUST_LOG", std::env::var_os("RUST_LOG").unwrap_or("warn".into()))
                .envs(client_options.credentials.iter().map(|path| ("SNAPDISK_CREDENTIALS", path)))
                .stdin(Stdio::null())
                .stdout(Stdio::piped())
                // Ctrl-C must not reach the gateways before the load has stopped.
                .process_group(0);
            kill_with_parent(&mut command);
            let gateway = gateways.push_mut(command.spawn().context("cannot start a gateway")?);
            let output = gateway.stdout.take().context("the gateway has no standard output")?;
            Ok(async move {
                let line = BufReader::new(output).lines().next_line().await?;
                let line =
                    line.with_context(|| format!("the gateway of {} exited", volume.name))?;
                Ok(Export {
                    name: volume.name.clone(),
                    resolver: Box::new(line.parse::<NbdUri>()?),
                })
            })
        });
        starts.try_buffered(MAX_CONCURRENT_CALLS).try_collect().await
    }
}

/// A plain export. After a failure, the API tells the new owner and token.
struct ClusterExport {
    client: Client,
    volume: VolumeInfo,
    /// The server that acquires the volume if it has no owner.
    first_address: String,
    is_write_back: bool,
    may_fail_over: bool,
    is_first_call: AtomicBool,
}

#[async_trait]
impl ExportResolver for ClusterExport {
    async fn resolve_export(&self) -> Result<(NbdUri, CacheMode), ResolveError> {
        let mut uri: NbdUri = if self.is_first_call.swap(false, Ordering::Relaxed) {
            let export_name = self.volume.export_name.clone();
            NbdUri::new(self.first_address.clone(), export_name)
        } else {
            self.client.get_volume(&self.volume.name).await?.uri.parse()?
        };
        let mode = match self.is_write_back && self.may_fail_over {
            true => CacheMode::WriteBack(uri.export_name.clone()),
            false => CacheMode::WriteThrough,
        };
        if !self.is_write_back {
            uri.export_name.clone_from(&self.volume.name);
        }
        Ok((uri, mode))
    }
}
