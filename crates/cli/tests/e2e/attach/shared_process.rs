//! One process runs several attachments through the `host` library.

use std::os::fd::BorrowedFd;
use std::sync::Arc;

use async_trait::async_trait;
use snapdisk_attach::GatewayConfig;
use snapdisk_attach::kernel::{CommandFactory, DeviceError};
use snapdisk_host::attach::{AttachOptions, run_attachment};
use snapdisk_host::{
    ClusterAccess, HostError, HostIdentity, Inheritance, ReadyReport, RecordDirectory, StateRoot,
    Supervisor,
};
use snapdisk_nbd::{Client, NbdUri};
use tokio::sync::{Notify, SetOnce};
use tokio::task::JoinHandle;

use super::socket::{attach_volume, connect_client, expect_chunk, write_chunk};
use super::{VOLUME_BYTES, start_cluster};
use crate::harness::{Cluster, HANG_TIMEOUT};

#[derive(Default)]
struct SocketSupervisor {
    stop_requests: Notify,
    report: SetOnce<ReadyReport>,
}

#[async_trait]
impl Supervisor for SocketSupervisor {
    async fn wait_for_stop_request(&self) {
        self.stop_requests.notified().await;
    }

    fn request_stop(&self) -> Result<(), HostError> {
        self.stop_requests.notify_one();
        Ok(())
    }

    fn report_ready(&self, report: ReadyReport) {
        self.report.set(report).unwrap();
    }

    fn check_memory_protection(&self) -> Result<(), DeviceError> {
        unreachable!("a socket needs no memory protection")
    }

    fn get_device_command_factory(&self) -> CommandFactory {
        unreachable!("a socket needs no child process")
    }

    async fn check_installed_program(&self) -> Result<(), HostError> {
        Err(HostError::ReloadRefused("this supervisor does not reload".to_owned()))
    }

    fn replace_program(&self, _: &Inheritance<BorrowedFd<'_>>) -> HostError {
        unreachable!("check_installed_program has failed")
    }
}

struct RunningAttachment {
    supervisor: Arc<SocketSupervisor>,
    task: JoinHandle<Result<(), HostError>>,
    client: Client,
}

async fn start_attachment(cluster: &Cluster, name: &str) -> RunningAttachment {
    let directory = cluster.get_directory();
    let options = AttachOptions {
        target: name.parse().unwrap(),
        socket: Some(directory.join(name)),
        device: None,
        sector_size: None,
        is_ephemeral: false,
        overlay_directory: None,
        is_resumable: true,
        is_forced: false,
        servers: vec![cluster.servers[0].nbd_address.clone()],
        stall_timeout: GatewayConfig::DEFAULT_STALL_TIMEOUT,
        write_buffer_bytes: 16 << 20,
        skip_overwrite_waits: false,
        busy_poll_duration: GatewayConfig::DEFAULT_BUSY_POLL_DURATION,
        cluster: ClusterAccess::new(Vec::new(), HANG_TIMEOUT, None),
        host: HostIdentity::read_current(None),
        records: RecordDirectory { record_dir: Some(directory.join("shared-records")) },
        state: StateRoot { state_dir: Some(directory.join("shared-state")) },
    };
    let supervisor = Arc::new(SocketSupervisor::default());
    let task_supervisor = supervisor.clone();
    let mut task =
        tokio::spawn(async move { run_attachment(&options, &*task_supervisor, None).await });
    let uri: NbdUri = tokio::select! {
        report = supervisor.report.wait() => report.uri.as_ref().unwrap().parse().unwrap(),
        result = &mut task => panic!("the attachment of {name} ended before it was ready: {result:?}"),
    };
    let client = connect_client(&uri.address, &uri.export_name).await.unwrap();
    RunningAttachment { supervisor, task, client }
}

#[tokio::test]
async fn attachments_of_one_process_stop_and_fail_independently() {
    let cluster = start_cluster(1, "").await;
    for name in ["stopped", "fenced"] {
        cluster.create_volume(name, VOLUME_BYTES).await;
    }
    let start = |name| start_attachment(&cluster, name);
    let (stopped, fenced, survivor) =
        tokio::join!(start("stopped"), start("fenced"), start("work"));
    write_chunk(&stopped.client, 0, 1).await;
    write_chunk(&survivor.client, 0, 2).await;

    stopped.supervisor.request_stop().unwrap();
    stopped.task.await.unwrap().unwrap();
    cluster.run_cli("detach fenced --force").await.expect_success();
    let error = fenced.task.await.unwrap().unwrap_err();
    assert!(matches!(error, HostError::AttachmentFailed(_)), "{error}");
    cluster.run_cli("reload work --state-dir shared-state").await.expect_failure("does not reload");

    expect_chunk(&survivor.client, 0, 2).await;
    let successor = attach_volume(&cluster, "stopped --socket s").await;
    expect_chunk(&successor.connect_client().await, 0, 1).await;
}
