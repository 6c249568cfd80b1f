//! Concurrent requests for one tenant's quota, whose servers crash or stall at a chosen PUT.
//!
//! The store checks the quota at each commit. This round checks that a refusal is justified, and that
//! the tenant's totals and the filtered lists equal the stored manifests.

use std::time::Duration;

use futures::future::{join_all, select_all};
use snapdisk_api::{
    ApiError, CreateSnapshotRequest, CreateTenantRequest, CreateVolumeRequest, DeleteVolumeRequest,
    ErrorCode, ForkVolumeRequest, Labels, PageRequest, RequestId, ResizeVolumeRequest,
    RestoreVolumeRequest, UpdateVolumeRequest, VolumeFilter,
};
use snapdisk_format::manifest::Manifest;
use snapdisk_server::Server;
use snapdisk_store::Operation;
use snapdisk_workload::BLOCK_BYTES;

use super::Workload;
use crate::cluster::CrashKind;
use crate::store::RequestFilter;

const TENANT: &str = "tenant";
const MAX_VOLUME_COUNT: u64 = 3;
const MAX_SIZE_BYTES: u64 = 8 * BLOCK_BYTES;
const NAME_COUNT: usize = 5;
const LABEL_VALUES: [&str; 2] = ["a", "b"];
const MAX_STALL: Duration = Duration::from_secs(12);
const TRIGGER_TIMEOUT: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
enum Call {
    Create(u64, Labels),
    Fork(String, Labels),
    Resize(u64),
    Snapshot(String),
    Restore(String),
    SetLabels(Labels),
    Delete,
}

impl Call {
    async fn execute(self, server: Server, id: RequestId, name: String) -> Result<(), ApiError> {
        let volumes = &server.volumes;
        match self {
            Self::Create(size_bytes, labels) => {
                let tenant = Some(TENANT.to_owned());
                let request =
                    CreateVolumeRequest { name, size_bytes, tenant, labels, ..Default::default() };
                volumes.create_volume(id, request).await.map(drop)
            }
            Self::Fork(source, labels) => {
                let request = ForkVolumeRequest { name, labels, ..Default::default() };
                volumes.fork_volume(id, &source, request).await.map(drop)
            }
            Self::Resize(size_bytes) => {
                volumes.resize_volume(id, &name, ResizeVolumeRequest { size_bytes }).await.map(drop)
            }
            Self::Snapshot(snapshot) => {
                let request = CreateSnapshotRequest { name: snapshot };
                volumes.create_snapshot(id, &name, request).await.map(drop)
            }
            Self::Restore(snapshot) => {
                let request = RestoreVolumeRequest { snapshot, force: true };
                volumes.restore_volume(id, &name, request).await.map(drop)
            }
            Self::SetLabels(labels) => {
                let request = UpdateVolumeRequest { labels, ..Default::default() };
                volumes.update_volume(id, &name, request).await.map(drop)
            }
            Self::Delete => {
                let request = DeleteVolumeRequest { with_snapshots: true, force: true };
                volumes.delete_volume(id, &name, request).await
            }
        }
    }
}

fn create_labels(value: &str) -> Labels {
    Labels::from([("key".to_owned(), value.to_owned())])
}

impl Workload {
    /// Returns the number of waves of requests, after it has created the tenant if there are any.
    pub async fn prepare_tenant_round(&self) -> u64 {
        if self.config.is_fault_free || !self.random.draw_bool(0.4) {
            return 0;
        }
        let id = self.allocate_request_id();
        let outcome = self.cluster.call_api(|server| async move {
            let request = CreateTenantRequest {
                name: TENANT.to_owned(),
                max_volumes: Some(MAX_VOLUME_COUNT),
                max_size_bytes: Some(MAX_SIZE_BYTES),
            };
            server.tenants.create_tenant(id, request).await
        });
        outcome.await.result.unwrap_or_else(|error| panic!("cannot create the tenant: {error:?}"));
        self.random.draw_number(3..=8)
    }

    pub async fn run_tenant_wave(&self) {
        let calls = (0..self.random.draw_number(2..=6)).map(|_| self.send_tenant_call());
        futures::join!(self.disrupt_tenant_request(), join_all(calls));
        if self.random.draw_bool(0.5) {
            self.verify_tenant_quota().await;
        }
        self.verify_tenant_lists().await;
    }

    /// No client repeats the call, so its reservation stays if its server crashes.
    async fn send_tenant_call(&self) {
        let random = &self.random;
        let draw_name = || format!("tenant-{}", random.draw_index(NAME_COUNT));
        let existing = self.cluster.store.list_tenant_volumes(TENANT);
        let existing = match existing.is_empty() {
            true => draw_name(),
            false => random.pick_item(&existing).name,
        };
        let labels = create_labels(random.pick_item(&LABEL_VALUES));
        let size_bytes = random.draw_number(1..=5) * BLOCK_BYTES;
        let snapshot = format!("snapshot-{}", random.draw_index(2));
        let (call, name) = match random.draw_index(11) {
            0..3 => (Call::Create(size_bytes.min(2 * BLOCK_BYTES), labels), draw_name()),
            3 => (Call::Fork(existing, labels), draw_name()),
            4..6 => (Call::Resize(size_bytes), existing),
            6 => (Call::Snapshot(snapshot), existing),
            7 => (Call::Restore(snapshot), existing),
            8 => (Call::SetLabels(labels), existing),
            _ => (Call::Delete, existing),
        };
        let id = self.allocate_request_id();
        let attempts = (0..random.draw_number(1..=2)).map(|_| async {
            self.runtime.sleep(self.runtime.random_duration(TRIGGER_TIMEOUT / 2)).await;
            let node = self.cluster.pick_node();
            let attempt = node.call_server(|server| call.clone().execute(server, id, name.clone()));
            let result = self.runtime.timeout(CALL_TIMEOUT, attempt).await;
            tracing::info!(?call, name, ?id, ?result, "a tenant's call has ended");
        });
        join_all(attempts).await;
    }

    async fn disrupt_tenant_request(&self) {
        let key_substring = self.random.pick_item(&[
            "tenants/",
            "/manifest",
            "/manifest",
            "tenant-index/",
            "labels/",
        ]);
        let skip_count = self.random.draw_number(0..=2);
        let filter =
            RequestFilter { skip_count, ..RequestFilter::new(Operation::Put, key_substring) };
        let nodes = &self.cluster.nodes;
        let holds = nodes.iter().map(|node| Box::pin(node.triggers.hold_request(filter.clone())));
        let Ok((request, index, other_holds)) =
            self.runtime.timeout(TRIGGER_TIMEOUT, select_all(holds)).await
        else {
            return;
        };
        drop(other_holds);
        if self.random.draw_bool(0.5) {
            self.runtime.mark_coverage("fault_tenant_request_stalled");
            self.runtime.sleep(self.runtime.random_duration(MAX_STALL)).await;
            return;
        }
        self.runtime.mark_coverage("fault_tenant_request_crashed");
        let held_request = self.random.draw_bool(0.5).then_some(request);
        self.runtime
            .sleep(self.runtime.random_duration(self.cluster.config.store.latency * 2))
            .await;
        self.cluster.crash_server(&nodes[index], CrashKind::Kill);
        drop(held_request);
        self.cluster.start_server(&nodes[index]).await;
    }

    /// Returns the result of `read`, and the tenant's volumes, which have not changed meanwhile.
    async fn read_without_changes<T, F: Future<Output = T>>(
        &self,
        read: impl Fn() -> F,
    ) -> (T, Vec<Manifest>) {
        loop {
            let before = self.cluster.store.list_tenant_volumes(TENANT);
            let output = read().await;
            let describe = |it: &Manifest| (it.id, it.size_bytes, it.labels.clone());
            let after = self.cluster.store.list_tenant_volumes(TENANT);
            if before.iter().map(describe).eq(after.iter().map(describe)) {
                return (output, after);
            }
        }
    }

    /// A volume that takes all of the remaining size must be granted if there is a free slot.
    async fn verify_tenant_quota(&self) {
        let ((result, name), volumes) = self
            .read_without_changes(|| async {
                let volumes = self.cluster.store.list_tenant_volumes(TENANT);
                let used_bytes: u64 = volumes.iter().map(|volume| volume.size_bytes).sum();
                let call =
                    Call::Create((MAX_SIZE_BYTES - used_bytes).max(BLOCK_BYTES), Labels::new());
                let name = format!("tenant-probe-{}", self.allocate_number());
                let result = self.repeat_tenant_call(call, &name).await;
                if result.is_ok() {
                    let deletion = self.repeat_tenant_call(Call::Delete, &name).await;
                    deletion.unwrap_or_else(|error| panic!("cannot delete {name}: {error:?}"));
                }
                (result, name)
            })
            .await;
        let used_bytes: u64 = volumes.iter().map(|volume| volume.size_bytes).sum();
        let is_full = volumes.len() as u64 == MAX_VOLUME_COUNT || used_bytes == MAX_SIZE_BYTES;
        // A repetition of a refused call reports only that it was refused.
        let is_refused = |error: &ApiError| {
            matches!(error.code, ErrorCode::LimitExceeded | ErrorCode::FailedPrecondition)
        };
        assert!(
            result.as_ref().map_or_else(|error| is_full && is_refused(error), |()| !is_full),
            "{name} got {result:?} beside {} volumes with {used_bytes} bytes",
            volumes.len()
        );
    }

    async fn repeat_tenant_call(&self, call: Call, name: &str) -> Result<(), ApiError> {
        let id = self.allocate_request_id();
        let attempt = |server| call.clone().execute(server, id, name.to_owned());
        self.cluster.call_api_with_timeouts(CALL_TIMEOUT..=CALL_TIMEOUT, attempt).await.result
    }

    async fn verify_tenant_lists(&self) {
        let tenant = self.random.draw_bool(0.5).then(|| TENANT.to_owned());
        let has_label = tenant.is_none() || self.random.draw_bool(0.5);
        let labels = has_label.then(|| create_labels(self.random.pick_item(&LABEL_VALUES)));
        let filter =
            VolumeFilter { tenant, labels: labels.unwrap_or_default(), ..Default::default() };
        let limit = Some(self.random.pick_item(&[1, 2, 1000]));
        let read = || {
            self.cluster.call_api(|server| {
                let filter = filter.clone();
                async move {
                    let (mut names, mut request) =
                        (Vec::new(), PageRequest { cursor: None, limit });
                    loop {
                        let page = server
                            .lister
                            .list_selected_volumes(&request, &filter, |_| true)
                            .await?;
                        names.extend(page.items.into_iter().map(|volume| volume.name));
                        request.cursor = page.next_cursor;
                        if request.cursor.is_none() {
                            return Ok((names, server.tenants.get_tenant(TENANT).await?));
                        }
                    }
                }
            })
        };
        let (outcome, volumes) = self.read_without_changes(read).await;
        let (names, tenant) =
            outcome.result.unwrap_or_else(|error| panic!("a list failed: {error:?}"));
        let has_labels = |volume: &&Manifest| {
            let find_value = |key| volume.labels.get(key).map(|label| &label.value);
            filter.labels.iter().all(|(key, value)| find_value(key) == Some(value))
        };
        let expected: Vec<_> =
            volumes.iter().filter(has_labels).map(|it| it.name.clone()).collect();
        assert_eq!(names, expected, "wrong list for {filter:?}");
        let expected = (volumes.len() as u64, volumes.iter().map(|it| it.size_bytes).sum());
        assert_eq!((tenant.volume_count, tenant.provisioned_bytes), expected, "wrong totals");
    }
}
