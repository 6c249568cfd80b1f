//! The NBD URIs that a server reports to clients.

use snapdisk_cluster::Node;
use snapdisk_nbd::NbdUri;

pub(crate) fn format_export_uri(node: &Node, address: &str, export_name: &str) -> String {
    let (address, export_name) = (address.to_owned(), export_name.to_owned());
    NbdUri { address, export_name, requires_tls: node.authenticator.is_some() }.to_string()
}
