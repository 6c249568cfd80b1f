//! The export names of volumes and snapshots.

use snapdisk_api::{ApiError, RequestId, ResetExportRequest};
use snapdisk_engine::catalog::BareName;
use snapdisk_nbd::NbdUri;

use crate::Server;

impl Server {
    /// Permits `NAME` or `NAME@SNAPSHOT` again, although clients of earlier content sent no DISC.
    pub async fn reset_export(
        &self,
        request_id: RequestId,
        volume: &str,
        request: ResetExportRequest,
    ) -> Result<(), ApiError> {
        let name = BareName::new(volume, request.snapshot.as_deref())?;
        name.reset_record(&self.runtime, &self.store, request_id).await
    }

    pub(crate) fn format_export_uri(&self, address: &str, export_name: &str) -> String {
        let (address, export_name) = (address.to_owned(), export_name.to_owned());
        NbdUri { address, export_name, requires_tls: self.authenticator.is_some() }.to_string()
    }
}
