//! A grant as a certificate's subject alternative name: `snapdisk:NAME/ACCESS/VOLUME[,VOLUME...]`.
//!
//! A tenant's grant is `snapdisk:NAME/ACCESS/VOLUME[,VOLUME...]/TENANT/[TEMPLATE,...]`. A release without
//! tenants rejects that as a malformed pattern. Its time of issue is a second name, `snapdisk-issued:UNIX_MILLISECONDS`,
//! which a release without it ignores.

use rustls::pki_types::CertificateDer;
use snapdisk_api::{Access, Grant};

const SCHEME: &str = "snapdisk:";
const ISSUE_TIME_SCHEME: &str = "snapdisk-issued:";

pub fn format_grant_uris(grant: &Grant) -> impl Iterator<Item = String> {
    let issue_time = grant.tenant.as_ref().map(|tenant| tenant.issued_at_unix_milliseconds);
    [format_grant_uri(grant)]
        .into_iter()
        .chain(issue_time.map(|it| format!("{ISSUE_TIME_SCHEME}{it}")))
}

fn format_grant_uri(grant: &Grant) -> String {
    let scope = match &grant.tenant {
        None => grant.volumes.join(","),
        Some(it) => format!("{}/{}/{}", it.volumes.join(","), it.name, it.templates.join(",")),
    };
    format!("{SCHEME}{}/{}/{scope}", grant.name, grant.access)
}

pub fn read_certificate_grant(certificate: &CertificateDer<'_>) -> Option<Grant> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    let parse_time = |uri: &str| uri.strip_prefix(ISSUE_TIME_SCHEME)?.parse().ok();
    let issue_time = certificate.valid_uri_names().find_map(parse_time).unwrap_or(0);
    Some(certificate.valid_uri_names().find_map(parse_grant_uri)?.with_issue_time(issue_time))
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
