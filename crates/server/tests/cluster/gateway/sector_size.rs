//! A gateway cannot change the sector size of a volume that has data.

use snapdisk_format::manifest::SectorSizeRecord::{Detected512, Detected4096, Requested512};

use super::force_attach;
use crate::harness::{create_block, get_write_back_name, run_cluster};

#[test]
fn only_a_users_request_replaces_the_default_and_only_before_the_first_write() {
    run_cluster(2, async |cluster| {
        for (name, is_written, request, expected) in [
            ("empty", false, Requested512, Requested512),
            ("detected", false, Detected512, Detected4096),
            ("written", true, Requested512, Detected4096),
        ] {
            let manifest = cluster.create_volume(name).await;
            let client = cluster.connect(1, &get_write_back_name(&manifest)).await;
            if is_written {
                client.write(0, create_block(1)).await.unwrap();
            }
            client.disconnect().await;
            let gateway = force_attach(cluster, name).await;
            gateway.record_sector_size(Detected4096).await.unwrap();
            let result = gateway.record_sector_size(request).await;
            let is_refused = result.is_err_and(|it| it.to_string().contains("4096-byte sectors"));
            assert_eq!(is_refused, request != expected, "{name}");
            assert_eq!(gateway.read_sector_size().await.unwrap(), Some(expected), "{name}");
        }
    });
}
