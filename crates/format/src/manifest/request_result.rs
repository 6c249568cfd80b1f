//! The results of earlier requests, which a repetition returns after the volume has changed.

use serde::{Deserialize, Serialize};

use super::{InheritedSettings, Manifest, Schedule, SectorSizeRecord, is_default};
use crate::ExportToken;

/// The part of a volume's description that is the same in each response to one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestResult {
    pub size_bytes: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub sector_size: SectorSizeRecord,
    pub token: ExportToken,
    #[serde(flatten)]
    pub settings: InheritedSettings,
    #[serde(default, skip_serializing_if = "is_default")]
    pub schedule: Option<Schedule>,
}

impl Manifest {
    pub fn get_current_result(&self) -> RequestResult {
        let &Self { size_bytes, sector_size, token, settings, schedule, .. } = self;
        RequestResult { size_bytes, sector_size, token, settings, schedule }
    }

    /// Returns the result as of the commit of `request_id`, or the current one if it is unknown.
    pub fn get_request_result(&self, request_id: u64) -> RequestResult {
        let find_result = |id| self.superseded_results.iter().find(|(other, _)| *other == id);
        let mut later_ids = self.iterate_own_requests().skip_while(|&id| id != request_id);
        later_ids.find_map(find_result).map_or_else(|| self.get_current_result(), |found| found.1)
    }

    /// Keeps the result of the last requests in `previous` if this manifest changes it.
    pub fn record_superseded_result(&mut self, previous: &Manifest) {
        let result = previous.get_current_result();
        if result != self.get_current_result() {
            // The creation has its own entry, because it is recognized after it leaves `request_ids`.
            let last_id = previous.iterate_own_requests().last();
            for id in previous.creation_request_id.into_iter().chain(last_id) {
                if self.superseded_results.iter().all(|(other, _)| *other != id) {
                    self.superseded_results.push((id, result));
                }
            }
        }
        self.superseded_results.retain(|(id, _)| {
            self.creation_request_id == Some(*id) || self.request_ids.contains(id)
        });
    }

    /// Returns the creation request and the recorded requests after it, oldest first.
    fn iterate_own_requests(&self) -> impl Iterator<Item = u64> {
        self.creation_request_id.into_iter().flat_map(|creation_id| {
            let later_ids = self.request_ids.rsplit(|&id| id == creation_id).next();
            std::iter::once(creation_id).chain(later_ids.into_iter().flatten().copied())
        })
    }
}
