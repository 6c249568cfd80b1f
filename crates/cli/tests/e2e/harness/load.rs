//! Plain NBD clients whose every read is checked against the promises.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::{Either, select, try_join_all};
use snapdisk_api::VolumeInfo;
use snapdisk_nbd::{Client, ClientError, HandshakeError};
use snapdisk_runtime::Network;
use snapdisk_runtime::system::{SystemNetwork, create_runtime};
use snapdisk_workload::{
    BLOCK_BYTES, CacheMode, CheckedClient, Checker, OperationError, VolumeKey,
};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use super::{ServerProcess, wait_until};

/// Few enough that the writes often replace each other.
const BLOCK_COUNT: u64 = 64;
const WRITES_PER_FLUSH: usize = 4;

pub async fn connect_nbd(
    server: &ServerProcess,
    export_name: &str,
) -> Result<Client, HandshakeError> {
    let connection = SystemNetwork.connect(&server.nbd_address).await?;
    Client::connect(&create_runtime(), connection, export_name).await
}

/// One connection that writes, reads and flushes until it is stopped or closed.
pub struct VolumeLoad {
    flush_count: Arc<AtomicU64>,
    stop: oneshot::Sender<()>,
    task: JoinHandle<Result<(), OperationError>>,
}

impl VolumeLoad {
    /// Connects to the write-back export of `volume`, or else to its bare name.
    pub async fn start(
        server: &ServerProcess,
        checker: &Checker,
        (volume, key): &(VolumeInfo, VolumeKey),
        is_write_back: bool,
    ) -> Self {
        let (export_name, mode) = if is_write_back {
            (&volume.export_name, CacheMode::WriteBack(volume.export_name.clone()))
        } else {
            (&volume.name, CacheMode::WriteThrough)
        };
        let session = checker.open_session(*key, create_runtime().random_u64() as u32, mode);
        let client = connect_nbd(server, export_name).await.unwrap();
        let client = CheckedClient::new(client, checker.clone(), session);
        let flush_count = Arc::new(AtomicU64::new(0));
        let (stop, stopped) = oneshot::channel();
        let requests = Box::pin(send_requests(client, flush_count.clone()));
        let task = tokio::spawn(async move {
            match select(requests, stopped).await {
                Either::Left((result, _)) => result,
                Either::Right(_) => Ok(()),
            }
        });
        Self { flush_count, stop, task }
    }

    /// Reads the blocks that loads write, through a new connection to the bare name.
    pub async fn verify_volume(
        server: &ServerProcess,
        checker: &Checker,
        (volume, key): &(VolumeInfo, VolumeKey),
    ) {
        let session = checker.open_session(*key, 0, CacheMode::WriteThrough);
        let client = connect_nbd(server, &volume.name).await.unwrap();
        let client = CheckedClient::new(client, checker.clone(), session);
        client.read(0, (BLOCK_COUNT * BLOCK_BYTES) as u32).await.unwrap();
    }

    /// Returns once a flush that started after this call has succeeded.
    pub async fn wait_for_flush(&self) {
        let get_count = || self.flush_count.load(Ordering::Relaxed);
        let expected_count = get_count() + 2;
        wait_until("a flush succeeds", async || {
            assert!(!self.task.is_finished(), "the connection has failed");
            get_count() >= expected_count
        })
        .await;
    }

    /// Requires that the connection still works.
    pub async fn stop(self) {
        self.wait_for_flush().await;
        self.stop.send(()).unwrap();
        self.task.await.unwrap().unwrap();
    }

    /// Requires that the connection is closed without a wrong answer or an I/O error.
    pub async fn wait_until_closed(self) {
        wait_until("the connection is closed", async || self.task.is_finished()).await;
        let error = self.task.await.unwrap().unwrap_err();
        assert!(matches!(error, OperationError::Client(ClientError::Disconnected(_))), "{error}");
    }
}

async fn send_requests(
    client: CheckedClient,
    flush_count: Arc<AtomicU64>,
) -> Result<(), OperationError> {
    let runtime = create_runtime();
    let draw_offset = || runtime.random_u64() % BLOCK_COUNT * BLOCK_BYTES;
    let length = BLOCK_BYTES as u32;
    loop {
        try_join_all((0..WRITES_PER_FLUSH).map(|_| client.write(draw_offset(), length, false)))
            .await?;
        client.read(draw_offset(), length).await?;
        client.flush().await?;
        flush_count.fetch_add(1, Ordering::Relaxed);
        // A fault can then find the volume with an unflushed write.
        client.write(draw_offset(), length, false).await?;
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}
