//! The metadata objects of a cluster's bucket.
#![no_main]

use snapdisk_format::catalog::NameRecord;
use snapdisk_format::cluster::ClusterRecord;
use snapdisk_format::export::ExportRecord;
use snapdisk_format::log::LogState;
use snapdisk_format::log::peer_set::{OwnerProcess, PeerSet};
use snapdisk_format::manifest::Manifest;
use snapdisk_format::replication::ReplicaSet;
use snapdisk_format::snapshot_hold::HoldRecord;
use snapdisk_format::tenant::TenantRecord;
use snapdisk_format::working_set::WorkingSet;
use snapdisk_fuzz::decode_record;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    decode_record::<ClusterRecord>(input);
    decode_record::<ExportRecord>(input);
    decode_record::<HoldRecord>(input);
    decode_record::<LogState>(input);
    decode_record::<Manifest>(input);
    decode_record::<NameRecord>(input);
    decode_record::<OwnerProcess>(input);
    decode_record::<PeerSet>(input);
    decode_record::<ReplicaSet>(input);
    decode_record::<TenantRecord>(input);
    decode_record::<WorkingSet>(input);
});
