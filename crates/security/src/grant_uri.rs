//! A grant as a certificate's subject alternative name: `snapdisk:NAME/ACCESS/VOLUME[,VOLUME...]`.
//!
//! A tenant's grant is `snapdisk:NAME/ACCESS/VOLUME[,VOLUME...]/TENANT/[TEMPLATE,...]`. A release without
//! tenants rejects that as a malformed pattern.

use rustls::pki_types::CertificateDer;
use snapdisk_api::{Access, Grant};

const SCHEME: &str = "snapdisk:";

pub fn format_grant_uri(grant: &Grant) -> String {
    let scope = match &grant.tenant {
        None => grant.volumes.join(","),
        Some(it) => format!("{}/{}/{}", it.volumes.join(","), it.name, it.templates.join(",")),
    };
    format!("{SCHEME}{}/{}/{scope}", grant.name, grant.access)
}

pub fn read_certificate_grant(certificate: &CertificateDer<'_>) -> Option<Grant> {
    webpki::EndEntityCert::try_from(certificate).ok()?.valid_uri_names().find_map(parse_grant_uri)
}

fn parse_grant_uri(uri: &str) -> Option<Grant> {
    let (name, rest) = uri.strip_prefix(SCHEME)?.split_once('/')?;
    let (access, scope) = rest.split_once('/')?;
    let access = [Access::Read, Access::Attach, Access::Write, Access::Peer]
        .into_iter()
        .find(|candidate| candidate.to_string() == access)?;
    let create_grant = |volumes: &str| {
        Grant::new(name, access, volumes.split(',').map(str::to_owned).collect()).ok()
    };
    match scope.split('/').collect::<Vec<_>>()[..] {
        [volumes] => create_grant(volumes),
        [volumes, tenant, templates] => {
            let templates = templates.split_terminator(',').map(str::to_owned).collect();
            create_grant(volumes)?.limit_to_tenant(tenant, templates).ok()
        }
        _ => None,
    }
}
