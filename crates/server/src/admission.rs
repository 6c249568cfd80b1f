//! Bounds the memory of the manifests that concurrent calls have decoded.
//!
//! A call reserves its memory once, before it reads anything else, so no call waits for memory while
//! it holds some.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use snapdisk_api::validate_name;
use snapdisk_format::catalog::{NameRecord, get_name_key};
use snapdisk_format::envelope::{RECORD_PREFIX_LENGTH, peek_record_length};
use snapdisk_format::{VolumeId, keys};
use snapdisk_records::read_record;
use snapdisk_runtime::{FairBudget, FairPermit, TenantId};
use snapdisk_store::Store;
use tokio::sync::OnceCell;

/// The futures, buffers and store requests of a call.
const CALL_OVERHEAD_BYTES: u32 = 24 << 10;
/// A page of each of the index's shards.
const LISTING_BYTES: u32 = 4 << 20;

/// The records that a call reads.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CallSubject {
    VolumeName(String),
    VolumeId(VolumeId),
    #[cfg_attr(not(feature = "http"), expect(dead_code, reason = "only the HTTP API admits it"))]
    AllVolumes,
}

pub(crate) struct CallAdmission {
    store: Store,
    /// Counts calls instead of bytes.
    unmeasured_calls: FairBudget,
    pub budget: FairBudget,
    /// The measurements in progress, which calls with one subject share.
    measurements: Mutex<BTreeMap<CallSubject, Weak<OnceCell<u32>>>>,
}

impl CallAdmission {
    pub fn new(store: Store, unmeasured_call_count: usize, budget_bytes: usize) -> Self {
        Self {
            store,
            unmeasured_calls: FairBudget::new(unmeasured_call_count),
            budget: FairBudget::new(budget_bytes),
            measurements: Mutex::default(),
        }
    }

    /// The call must keep the result for as long as it keeps a manifest. Cancel-safe.
    pub async fn admit_call(&self, subject: CallSubject) -> FairPermit {
        if let Some(permit) = self.unmeasured_calls.try_reserve(TenantId::default(), 1) {
            return permit;
        }
        let measure = async || self.measure_subject(&subject).await.unwrap_or(0);
        let subject_bytes = *self.join_measurement(&subject).get_or_init(measure).await;
        self.budget
            .reserve(TenantId::default(), subject_bytes.saturating_add(CALL_OVERHEAD_BYTES))
            .await
    }

    /// Applies only to the unmeasured calls. The caller sets the pressure of `budget`.
    pub fn set_memory_pressure(&self, has_memory_pressure: bool) {
        self.unmeasured_calls.set_memory_pressure(has_memory_pressure);
    }

    fn join_measurement(&self, subject: &CallSubject) -> Arc<OnceCell<u32>> {
        let mut measurements = self.measurements.lock();
        if let Some(measurement) = measurements.get(subject).and_then(Weak::upgrade) {
            return measurement;
        }
        measurements.retain(|_, measurement| measurement.strong_count() > 0);
        let measurement = Arc::default();
        measurements.insert(subject.clone(), Arc::downgrade(&measurement));
        measurement
    }

    /// Returns `None` if the manifest cannot be read, which the call itself will report. The
    /// result is the length of its encoding, which has field names.
    async fn measure_subject(&self, subject: &CallSubject) -> Option<u32> {
        let id = match subject {
            CallSubject::AllVolumes => return Some(LISTING_BYTES),
            CallSubject::VolumeId(id) => *id,
            CallSubject::VolumeName(name) => {
                validate_name("volume", name).ok()?;
                read_record::<NameRecord>(&self.store, &get_name_key(name)).await.ok()??.volume
            }
        };
        let key = keys::get_manifest_key(id);
        peek_record_length(&self.store.get_range(&key, 0..RECORD_PREFIX_LENGTH).await.ok()??)
    }
}
