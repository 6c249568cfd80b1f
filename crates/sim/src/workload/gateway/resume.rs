//! Kills of a gateway, after which a new process resumes. Its clients keep their sessions, so the
//! checker requires every write that an earlier process has acknowledged.

use std::ops::ControlFlow;
use std::time::Duration;

use snapdisk_attach::{GatewayError, NbdGateway, StartMode};
use snapdisk_runtime::Instant;
use snapdisk_workload::Session;

use super::{Attachment, Workload};
use crate::cluster::CrashKind;

const MAX_RESTART_COUNT: usize = 6;
const MAX_DOWNTIME: Duration = Duration::from_secs(2);
const MAX_DETACH_DURATION: Duration = Duration::from_millis(100);

impl Workload {
    /// Breaks if the attachment has ended.
    pub(super) async fn run_restarts(
        &self,
        attachment: &mut Attachment,
        sessions: &[Session],
        end: Instant,
    ) -> ControlFlow<()> {
        for _ in 0..=self.random.draw_index(MAX_RESTART_COUNT) {
            attachment.memory.set_full(self.random.draw_bool(0.3));
            let lifetime = self.runtime.random_duration((end - self.runtime.now()) / 2);
            let clients = self.run_gateway_clients(attachment, sessions, end);
            if let Ok(results) = self.runtime.timeout(lifetime, clients).await {
                let is_expected =
                    results.iter().all(Result::is_ok) || self.may_have_ended(attachment);
                assert!(is_expected, "the clients of {} failed: {results:?}", attachment.host);
                break;
            }
            let is_detaching = self.random.draw_bool(0.1);
            if is_detaching {
                let gateway = attachment.gateway.clone();
                drop(attachment.process.run_task(async move { gateway.detach().await }));
                self.runtime.sleep(self.runtime.random_duration(MAX_DETACH_DURATION)).await;
            }
            match self.restart_gateway(attachment).await {
                Ok(()) => self.runtime.mark_coverage("gateway_resumed"),
                Err(GatewayError::Detached) if is_detaching => return ControlFlow::Break(()),
                Err(GatewayError::AttachmentEnded)
                    if is_detaching || self.may_have_ended(attachment) =>
                {
                    return ControlFlow::Break(());
                }
                Err(GatewayError::Rejected(_)) if attachment.volume.deletion.is_active() => {
                    return ControlFlow::Break(());
                }
                Err(error) => panic!("{} could not resume: {error}", attachment.host),
            }
        }
        ControlFlow::Continue(())
    }

    async fn restart_gateway(&self, attachment: &mut Attachment) -> Result<(), GatewayError> {
        let Attachment { volume, host, process, gateway, memory, .. } = attachment;
        tracing::info!(host, "restarting a gateway");
        self.cluster.crash_process(host, process, CrashKind::Kill);
        let max_downtime =
            self.random.pick_item(&[MAX_DOWNTIME / 1000, MAX_DOWNTIME / 20, MAX_DOWNTIME]);
        self.runtime.sleep(self.runtime.random_duration(max_downtime)).await;
        *process = self.cluster.start_process(host);
        let network = self.cluster.network.get_host_network(host);
        let config = self.create_gateway_config(&volume.name, host);
        let mode = StartMode::Resume(gateway.get_resume_state(), Box::new(memory.clone()));
        let resume = NbdGateway::start(process.get_runtime(), network, config, mode);
        let resumed = process.run_task(resume).await.expect("only this task kills the process")?;
        assert_eq!(resumed.get_export_name(), gateway.get_export_name());
        *gateway = resumed;
        self.serve_gateway(host, process, gateway);
        Ok(())
    }
}
