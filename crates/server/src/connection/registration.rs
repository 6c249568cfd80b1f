//! Keeps this server's connections to an export name without a token in that name's record.
//!
//! Concurrent connections to the same content share one registration, so the store requests do not
//! grow with their number.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use snapdisk_api::{ApiError, CatalogError};
use snapdisk_catalog::{BareName, StoredExportRecord};
use snapdisk_format::ExportToken;
use snapdisk_runtime::{Runtime, Watch};
use snapdisk_store::Store;

type RegistrationKey = (BareName, ExportToken);

#[derive(Clone)]
pub(super) struct ClientRegistry {
    runtime: Runtime,
    store: Store,
    registrations: Arc<Mutex<BTreeMap<RegistrationKey, Arc<Watch<Registration>>>>>,
}

#[derive(Default)]
struct Registration {
    connection_count: usize,
    /// The connections that were accepted, and have not ended with DISC.
    possible_client_count: u64,
    /// Whether the record permits the content. `None` until that is known.
    outcome: Option<Result<bool, CatalogError>>,
}

/// One connection's share of a registration.
pub(super) struct RegisteredClient(Arc<Watch<Registration>>);

impl RegisteredClient {
    /// Must precede the handshake's final reply.
    pub fn record_acceptance(&self) {
        self.0.lock().possible_client_count += 1;
    }

    pub fn record_disconnect(self) {
        self.0.lock().possible_client_count -= 1;
    }
}

impl Drop for RegisteredClient {
    fn drop(&mut self) {
        self.0.update(|registration| registration.connection_count -= 1);
    }
}

impl ClientRegistry {
    pub fn new(runtime: Runtime, store: Store) -> Self {
        Self { runtime, store, registrations: Arc::default() }
    }

    /// Returns once the store has the registration, or `None` if clients of other content may exist.
    pub async fn register_client(
        &self,
        name: &BareName,
        content_token: ExportToken,
        known: StoredExportRecord,
    ) -> Result<Option<RegisteredClient>, ApiError> {
        let client = {
            let mut registrations = self.registrations.lock();
            let entry = registrations.entry((name.clone(), content_token));
            let registration = entry.or_insert_with_key(|key| {
                let registration = Arc::<Watch<Registration>>::default();
                let task = self.clone().run_registration(key.clone(), registration.clone(), known);
                self.runtime.spawn_detached(task);
                registration
            });
            registration.lock().connection_count += 1;
            RegisteredClient(registration.clone())
        };
        let is_permitted = client.0.wait_for(|registration| registration.outcome.clone()).await?;
        Ok(is_permitted.then_some(client))
    }

    /// Runs in a task of its own, so that a cancelled handshake leaves no registration behind.
    async fn run_registration(
        self,
        key: RegistrationKey,
        registration: Arc<Watch<Registration>>,
        known: StoredExportRecord,
    ) {
        let (runtime, store, (name, content_token)) = (&self.runtime, &self.store, &key);
        let id = runtime.random_u64();
        let added = name.add_registration(runtime, store, known, *content_token, id).await;
        let outcome = added.as_ref().map_err(CatalogError::clone).map(|stored| {
            stored.as_ref().is_none_or(|record| record.permits_content(*content_token))
        });
        registration.update(|registration| registration.outcome = Some(outcome));
        let has_lost_client = loop {
            registration.wait_until(|registration| registration.connection_count == 0).await;
            let mut registrations = self.registrations.lock();
            let registration = registration.lock();
            if registration.connection_count == 0 {
                registrations.remove(&key);
                break registration.possible_client_count > 0;
            }
        };
        let remove = async {
            // A failed request may have taken effect.
            let known = match added {
                Ok(stored) => stored,
                Err(_) => name.read_record(runtime, store).await?,
            };
            name.remove_registration(runtime, store, known, id, has_lost_client).await
        };
        if let Err(error) = remove.await {
            tracing::warn!(%name, %error, "cannot record the end of an export's connections");
        }
    }
}
