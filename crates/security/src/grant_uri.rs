//! A grant as a certificate's subject alternative name: `snapdisk:NAME/ACCESS/VOLUME[,VOLUME...]`.

use rustls::pki_types::CertificateDer;
use snapdisk_api::{Access, Grant};

const SCHEME: &str = "snapdisk:";

pub fn format_grant_uri(grant: &Grant) -> String {
    format!("{SCHEME}{}/{}/{}", grant.name, grant.access, grant.volumes.join(","))
}

pub fn read_certificate_grant(certificate: &CertificateDer<'_>) -> Option<Grant> {
    webpki::EndEntityCert::try_from(certificate).ok()?.valid_uri_names().find_map(parse_grant_uri)
}

fn parse_grant_uri(uri: &str) -> Option<Grant> {
    let (name, rest) = uri.strip_prefix(SCHEME)?.split_once('/')?;
    let (access, volumes) = rest.split_once('/')?;
    let access = [Access::Read, Access::Attach, Access::Write, Access::Peer]
        .into_iter()
        .find(|candidate| candidate.to_string() == access)?;
    Grant::new(name, access, volumes.split(',').map(str::to_owned).collect()).ok()
}
