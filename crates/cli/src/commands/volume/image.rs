//! `snapdisk volume import` and `snapdisk volume export`: sparse copies of raw images over NBD.

mod format;

use std::fs::File;
use std::io::{self, IsTerminal, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use rustix::fs::SeekFrom::{Data, Hole};
use rustix::io::Errno;
use serde_json::json;
use snapdisk_api::client::Client as ApiClient;
use snapdisk_api::{
    ApiError, CreateSnapshotRequest, CreateVolumeRequest, DeleteVolumeRequest, DurabilityClass,
    ErrorCode, ForkVolumeRequest, SnapshotInfo, TokenCondition, VolumeInfo,
    format_export_snapshot_name, format_import_name,
};
use snapdisk_attach::kernel::inspect_content;
use snapdisk_format::manifest::SectorSize;
use snapdisk_nbd::{Client, Command, ExtentFlags, NbdUri, Request, Response};
use snapdisk_protocol::dial_server;
use snapdisk_runtime::Network;
use snapdisk_runtime::system::{SystemNetwork, create_runtime};
use tokio::io::AsyncReadExt;

use self::format::detect_container;
use super::format_volume;
use super::tenancy::TenancyOptions;
use crate::arguments::{VolumeOrSnapshot, parse_sector_size, parse_size};
use crate::client::ClientOptions;
use crate::output::{create_progress_bar, format_size};
use crate::process::TerminationSignals;

const CHUNK_BYTES: u64 = 2 << 20;
const MAX_CHUNKS_IN_FLIGHT: usize = 32;
const BLOCK_STATUS_BYTES: u64 = 1 << 30;
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const SILENT_SERVER_TIMEOUT: Duration = Duration::from_secs(20);
/// The file name that stands for standard input or output.
const STANDARD_STREAM_PATH: &str = "-";
const PROGRESS_COUNTS: &str = "{bytes}/{total_bytes}";

/// Create a volume from a raw disk image or a block device, skipping holes and zeros
#[derive(clap::Args)]
#[command(after_help = "Example:\n  snapdisk volume import base debian.raw --size 20GiB")]
pub struct ImportArguments {
    /// The name of the new volume
    name: String,
    /// A file or a block device, or - for standard input that is redirected from one
    file: PathBuf,
    /// The volume's size [default: the image's, rounded up to a whole sector]
    #[arg(long, value_parser = parse_size)]
    size: Option<u64>,
    /// That of the disk on which the image was made: 512 or 4096 [default: the one that its content shows]
    #[arg(long, value_name = "SIZE", value_parser = parse_sector_size)]
    sector_size: Option<SectorSize>,
    /// Import the file's bytes although they look like a container, an archive or compressed data
    #[arg(long)]
    raw: bool,
    /// store or replicated [default: the cluster's setting, at first store]
    #[arg(long, value_name = "CLASS")]
    durability: Option<DurabilityClass>,
    #[command(flatten)]
    tenancy: TenancyOptions,
}

/// Save a snapshot, or a volume as it is now, as a sparse raw disk image
#[derive(clap::Args)]
#[command(after_help = "Examples:
  snapdisk volume export work@clean work.raw
  snapdisk volume export work - | zstd > work.raw.zst")]
pub struct ExportArguments {
    #[arg(value_name = "NAME[@SNAPSHOT]")]
    source: VolumeOrSnapshot,
    /// The file to create, which must not exist, or - for standard output
    file: PathBuf,
}

pub async fn run_import(arguments: ImportArguments, options: &ClientOptions) -> Result<()> {
    let ImportArguments { name, file: path, size, sector_size, raw, durability, tenancy } =
        arguments;
    let (tenant, labels) = tenancy.parse_values()?;
    let describe_error = || format!("cannot import {}", path.display());
    let mut file = open_image(&path).with_context(describe_error)?;
    let image_bytes = inspect_image(&mut file, raw).with_context(describe_error)?;
    let sector_size = match sector_size {
        None => detect_sector_size(&file, image_bytes).await.with_context(describe_error)?,
        requested_size => requested_size,
    };
    let sector_bytes = sector_size.unwrap_or(SectorSize::Bytes512).get_bytes();
    let size_bytes = size.unwrap_or(image_bytes.next_multiple_of(sector_bytes));
    ensure!(
        size_bytes >= image_bytes,
        "--size {size_bytes} is less than the image's {image_bytes} bytes"
    );

    let api = options.create_client()?;
    // The fork inherits the class, and a cluster that lacks it refuses before the copy.
    let request = CreateVolumeRequest {
        name: name.clone(),
        size_bytes,
        sector_size_bytes: sector_size.map(SectorSize::get_bytes),
        durability,
        tenant,
        labels: labels.clone(),
    };
    let staging = create_staging_volume(&api, request).await.with_context(describe_error)?;
    // Only a complete copy gets the final name, by a fork.
    let copy = async {
        let uri = staging.uri.parse()?;
        let client = monitor_server(&uri, connect(&uri, options)).await?;
        monitor_server(&uri, upload_image(&Arc::new(file), image_bytes, &client)).await?;
        let request =
            ForkVolumeRequest { name: name.clone(), labels, ..ForkVolumeRequest::default() };
        let condition = TokenCondition { expected_token: Some(staging.export_name.clone()) };
        api.fork_volume_if(&staging.name, &request, &condition).await?;
        // Until here, the connection keeps the staging volume from expiring or being replaced.
        create_runtime().timeout(SILENT_SERVER_TIMEOUT, client.disconnect()).await.ok();
        Ok(())
    };
    let result = run_interruptible(copy).await.with_context(describe_error);
    if let Err(error) = delete_staging_volume(&api, &staging, true).await {
        tracing::warn!(volume = staging.name, %error, "cannot delete a temporary volume; gc will");
    }
    result?;
    options.print(&api.get_volume(&name).await?, format_volume)
}

/// Creates the volume that the import of `request` writes to. It replaces that of a killed import.
async fn create_staging_volume(
    api: &ApiClient,
    request: CreateVolumeRequest,
) -> Result<VolumeInfo> {
    let name = &request.name;
    let create_error = |message| ApiError::new(ErrorCode::AlreadyExists, message);
    if find_volume(api, name).await?.is_some() {
        bail!(create_error(format!("volume {name} already exists")));
    }
    let name = format_import_name(name);
    if let Some(existing) = find_volume(api, &name).await? {
        let message = format!("the import needs the name of volume {name}; delete that volume");
        ensure!(existing.is_temporary, create_error(message));
        let deletion = delete_staging_volume(api, &existing, false).await;
        deletion.context("cannot replace the volume of another import")?;
    }
    let request = CreateVolumeRequest { name, ..request };
    Ok(api.with_temporary_objects().create_volume(&request).await?)
}

async fn find_volume(api: &ApiClient, name: &str) -> Result<Option<VolumeInfo>, ApiError> {
    match api.get_volume(name).await {
        Err(error) if error.code == ErrorCode::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Succeeds if another import has replaced `staging`.
async fn delete_staging_volume(
    api: &ApiClient,
    staging: &VolumeInfo,
    force: bool,
) -> Result<(), ApiError> {
    let request = DeleteVolumeRequest { with_snapshots: true, force };
    match api.delete_volume_with_id(&staging.name, &staging.id, &request).await {
        Err(error) if error.code == ErrorCode::NotFound => Ok(()),
        result => result,
    }
}

fn open_image(path: &Path) -> io::Result<File> {
    if path.as_os_str() == STANDARD_STREAM_PATH {
        return io::stdin().as_fd().try_clone_to_owned().map(File::from);
    }
    File::open(path)
}

/// Returns the size of a raw image. `is_raw` skips the detection of other formats.
fn inspect_image(file: &mut File, is_raw: bool) -> Result<u64> {
    let file_type = file.metadata()?.file_type();
    ensure!(!file_type.is_dir(), "it is a directory");
    ensure!(
        file_type.is_file() || file_type.is_block_device(),
        "it is neither a file nor a block device; save a stream to a file, and import that"
    );
    let size_bytes = file.seek(SeekFrom::End(0))?;
    // For example a file of /proc, or one that is still being written.
    ensure!(file.read_at(&mut [0], size_bytes)? == 0, "it has more than its {size_bytes} bytes");
    if !is_raw && let Some(container) = detect_container(file, size_bytes)? {
        bail!(container);
    }
    Ok(size_bytes)
}

/// Returns `None` if the image may depend on a sector size that it does not prove.
async fn detect_sector_size(file: &File, image_bytes: u64) -> io::Result<Option<SectorSize>> {
    let read = async |offset, length| {
        let mut data = vec![0; length as usize];
        file.read_exact_at(&mut data, offset).map(|()| data)
    };
    Ok(inspect_content(image_bytes, read).await?.select_initial_size(image_bytes))
}

async fn upload_image(file: &Arc<File>, image_bytes: u64, client: &Client) -> Result<()> {
    let bar = create_progress_bar("Importing", PROGRESS_COUNTS, image_bytes)?;
    let ranges = stream::try_unfold(0, async |offset| {
        let range =
            run_file_operation(file, move |file| find_file_data(file, offset..image_bytes)).await?;
        anyhow::Ok(range.map(|range| (range.clone(), range.end)))
    });
    copy_ranges(ranges, &bar, async |chunk| {
        let read = move |file: &File| {
            let mut data = vec![0; (chunk.end - chunk.start) as usize];
            file.read_exact_at(&mut data, chunk.start)?;
            // A new volume already reads as zeros.
            Ok(data.iter().any(|&byte| byte != 0).then_some(data))
        };
        if let Some(data) = run_file_operation(file, read).await? {
            client.write(chunk.start, data.into()).await?;
        }
        Ok(())
    })
    .await?;
    client.flush().await?;
    Ok(())
}

/// Runs `operation` on another thread. A server closes a connection whose task is blocked.
async fn run_file_operation<T: Send + 'static>(
    file: &Arc<File>,
    operation: impl FnOnce(&File) -> Result<T> + Send + 'static,
) -> Result<T> {
    let file = file.clone();
    tokio::task::spawn_blocking(move || operation(&file)).await?
}

/// Returns the first part of `range` that is not a hole.
fn find_file_data(file: &File, range: Range<u64>) -> Result<Option<Range<u64>>> {
    let data = match rustix::fs::seek(file, Data(range.start)) {
        Ok(start) => start..rustix::fs::seek(file, Hole(start))?.min(range.end),
        Err(Errno::NXIO) => return Ok(None),
        // Block devices do not report holes.
        Err(Errno::INVAL) => range,
        Err(error) => return Err(error.into()),
    };
    Ok((!data.is_empty()).then_some(data))
}

pub async fn run_export(arguments: ExportArguments, options: &ClientOptions) -> Result<()> {
    let ExportArguments { source, file: path } = arguments;
    if path.as_os_str() == STANDARD_STREAM_PATH {
        return export_to_stdout(source, options).await.context("cannot export to standard output");
    }
    let result = export_to_file(source, &path, options).await;
    let path = path.display().to_string();
    let size_bytes = result.with_context(|| format!("cannot export to {path}"))?;
    options.print(&json!({ "file": path, "size_bytes": size_bytes }), |_| {
        format!("Exported {} to {path}.", format_size(size_bytes))
    })
}

async fn export_to_stdout(source: VolumeOrSnapshot, options: &ClientOptions) -> Result<()> {
    ensure!(!io::stdout().is_terminal(), "it is a terminal; redirect it to a file or a pipe");
    let output = Arc::new(File::from(io::stdout().as_fd().try_clone_to_owned()?));
    read_snapshot(source, options, async |client| stream_image(&client, &output).await).await
}

/// Returns the image's size.
async fn export_to_file(
    source: VolumeOrSnapshot,
    path: &Path,
    options: &ClientOptions,
) -> Result<u64> {
    ensure!(path.symlink_metadata().is_err(), "it exists");
    // Only a complete image gets the final name.
    let directory = std::path::absolute(path)?.with_file_name("");
    let (file, temporary_path) = tempfile::NamedTempFile::new_in(&directory)?.into_parts();
    let file = Arc::new(file);
    let save_image = async |client| {
        let size_bytes = download_image(&client, &file).await?;
        run_file_operation(&file, |file| Ok(file.sync_all()?)).await?;
        temporary_path.persist_noclobber(path)?;
        File::open(&directory)?.sync_all()?;
        Ok(size_bytes)
    };
    read_snapshot(source, options, save_image).await
}

/// Runs `read` with a connection to the snapshot `source`, or to a temporary one of that volume.
async fn read_snapshot<T>(
    source: VolumeOrSnapshot,
    options: &ClientOptions,
    read: impl AsyncFnOnce(Client) -> Result<T>,
) -> Result<T> {
    let api = options.create_client()?;
    // A volume can change during the copy, so the copy reads a temporary snapshot. That is the
    // first call, since a failover during an earlier one would go undetected.
    let is_temporary = source.snapshot.is_none();
    let snapshot = source
        .snapshot
        .unwrap_or_else(|| format_export_snapshot_name(create_runtime().random_u64()));
    let info = if is_temporary {
        api.with_temporary_objects()
            .create_snapshot(&source.volume, &CreateSnapshotRequest { name: snapshot.clone() })
            .await?
    } else {
        find_snapshot(&api, &source.volume, &snapshot).await?
    };
    let bare_name = format!("{}@{snapshot}", source.volume);
    let copy = async {
        let uri: NbdUri = info.uri.parse()?;
        let client = monitor_server(&uri, connect(&uri, options)).await?;
        monitor_server(&uri, read(client)).await
    };
    let result = run_interruptible(copy).await;
    if is_temporary {
        let deletion = api.delete_snapshot(&source.volume, &snapshot).await;
        deletion.with_context(|| format!("cannot delete the temporary snapshot {bare_name}"))?;
    }
    result
}

async fn find_snapshot(
    api: &ApiClient,
    volume: &str,
    name: &str,
) -> Result<SnapshotInfo, ApiError> {
    let snapshots = api.list_snapshots(volume).await?;
    snapshots.into_iter().find(|snapshot| snapshot.name == name).ok_or_else(|| {
        ApiError::new(ErrorCode::NotFound, format!("snapshot {volume}@{name} does not exist"))
    })
}

/// Returns the image's size.
async fn download_image(client: &Client, file: &Arc<File>) -> Result<u64> {
    let size_bytes = client.get_export().size_bytes;
    file.set_len(size_bytes)?;
    let bar = create_progress_bar("Exporting", PROGRESS_COUNTS, size_bytes)?;
    copy_ranges(list_export_data(client), &bar, async |chunk| {
        let data = client.read(chunk.start, (chunk.end - chunk.start) as u32).await?;
        run_file_operation(file, move |file| Ok(file.write_all_at(&data, chunk.start)?)).await
    })
    .await?;
    client.disconnect().await;
    Ok(size_bytes)
}

/// Writes the whole image in order, with zeros for its holes, since `output` may not be seekable.
async fn stream_image(client: &Client, output: &Arc<File>) -> Result<()> {
    let size_bytes = client.get_export().size_bytes;
    let bar = create_progress_bar("Exporting", PROGRESS_COUNTS, size_bytes)?;
    let write_data = async |data: Bytes| {
        bar.inc(data.len() as u64);
        run_file_operation(output, move |mut file| Ok(file.write_all(&data)?)).await
    };
    let zeros = Bytes::from(vec![0; CHUNK_BYTES as usize]);
    let write_zeros = async |hole| {
        for chunk in split_range(hole, CHUNK_BYTES) {
            write_data(zeros.slice(..(chunk.end - chunk.start) as usize)).await?;
        }
        anyhow::Ok(())
    };
    let read_chunk = async |chunk: Range<u64>| {
        Ok((client.read(chunk.start, (chunk.end - chunk.start) as u32).await?, chunk))
    };
    let reads = split_into_chunks(list_export_data(client)).map_ok(read_chunk);
    let mut reads = std::pin::pin!(reads.try_buffered(MAX_CHUNKS_IN_FLIGHT));
    let mut written_bytes = 0;
    while let Some((data, chunk)) = reads.try_next().await? {
        write_zeros(written_bytes..chunk.start).await?;
        write_data(data).await?;
        written_bytes = chunk.end;
    }
    write_zeros(written_bytes..size_bytes).await?;
    client.disconnect().await;
    Ok(())
}

/// Returns the parts of the export that may be nonzero, in ascending order.
fn list_export_data(client: &Client) -> impl Stream<Item = Result<Range<u64>>> {
    stream::iter(split_range(0..client.get_export().size_bytes, BLOCK_STATUS_BYTES))
        .map(|window| find_export_data(client, window))
        .buffered(MAX_CHUNKS_IN_FLIGHT)
        .map_ok(|ranges| stream::iter(ranges).map(Ok))
        .try_flatten()
}

/// Returns the parts of `window` that may be nonzero.
async fn find_export_data(client: &Client, mut window: Range<u64>) -> Result<Vec<Range<u64>>> {
    let mut ranges = Vec::new();
    while !window.is_empty() {
        let request =
            Request::new(Command::BlockStatus, window.start, (window.end - window.start) as u32);
        let Response::Extents(extents) = client.send(request, Bytes::new()).await? else {
            bail!("the server answered {request:?} without extents");
        };
        for extent in extents {
            let end = window.end.min(window.start + u64::from(extent.length));
            if !extent.flags.contains(ExtentFlags::ZERO) {
                ranges.push(window.start..end);
            }
            window.start = end;
        }
    }
    Ok(ranges)
}

/// Runs `copy_chunk` concurrently on bounded parts of the ascending `ranges`.
async fn copy_ranges(
    ranges: impl Stream<Item = Result<Range<u64>>>,
    bar: &ProgressBar,
    copy_chunk: impl AsyncFn(Range<u64>) -> Result<()>,
) -> Result<()> {
    split_into_chunks(ranges)
        .inspect_ok(|chunk| bar.set_position(chunk.start))
        .try_for_each_concurrent(MAX_CHUNKS_IN_FLIGHT, |chunk| copy_chunk(chunk))
        .await
}

fn split_into_chunks(
    ranges: impl Stream<Item = Result<Range<u64>>>,
) -> impl Stream<Item = Result<Range<u64>>> {
    ranges.map_ok(|range| stream::iter(split_range(range, CHUNK_BYTES)).map(Ok)).try_flatten()
}

fn split_range(range: Range<u64>, length: u64) -> impl Iterator<Item = Range<u64>> {
    let end = range.end;
    range.step_by(length as usize).map(move |start| start..end.min(start + length))
}

async fn connect(uri: &NbdUri, options: &ClientOptions) -> Result<Client> {
    let mut handshake = dial_server(&*options.create_network()?, &uri.address).await?;
    handshake.negotiate_features(&uri.export_name).await?;
    Ok(Client::start(&create_runtime(), handshake.open_export(&uri.export_name).await?))
}

/// Fails if the server of `uri` stops greeting new connections. A timeout on the requests would
/// also end a transfer that only waits for the store.
async fn monitor_server<T>(uri: &NbdUri, transfer: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = create_runtime();
    let read_greeting = async || SystemNetwork.connect(&uri.address).await?.reader.read_u8().await;
    let wait_for_greeting = async || loop {
        runtime.sleep(PROBE_INTERVAL).await;
        if read_greeting().await.is_ok() {
            break;
        }
    };
    let wait_for_silence = async {
        while runtime.timeout(SILENT_SERVER_TIMEOUT, wait_for_greeting()).await.is_ok() {}
    };
    tokio::select! {
        result = transfer => result,
        () = wait_for_silence => {
            bail!("server {} has not responded for {SILENT_SERVER_TIMEOUT:?}", uri.address)
        }
    }
}

/// Turns SIGINT and SIGTERM into an error, so that the caller can clean up.
async fn run_interruptible<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let mut signals = TerminationSignals::install()?;
    tokio::select! {
        result = future => result,
        () = signals.wait_for_signal() => bail!("interrupted by a signal"),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn other_futures_run_during_a_file_operation() {
        let file = Arc::new(tempfile::tempfile().unwrap());
        let (sender, receiver) = mpsc::channel();
        let wait = move |_: &File| Ok(receiver.recv_timeout(Duration::from_secs(60))?);
        let send = async { sender.send(()).unwrap() };
        futures::join!(run_file_operation(&file, wait), send).0.unwrap();
    }
}
