//! The export names of volumes and snapshots.

use snapdisk_nbd::NbdUri;

use crate::Server;

impl Server {
    pub(crate) fn format_export_uri(&self, address: &str, export_name: &str) -> String {
        let (address, export_name) = (address.to_owned(), export_name.to_owned());
        NbdUri { address, export_name, requires_tls: self.authenticator.is_some() }.to_string()
    }
}
