//! The requests between servers, and their responses.
#![no_main]

use serde::de::DeserializeOwned;
use snapdisk_cluster::{
    AcquireVolume, DetachVolume, FenceLog, FindOpenConnections, GetStatus, ImportHistory,
    JoinPeerSet, ListCachedPieces, MoveVolume, OwnerError, PeerHeartbeat, ProbeStore,
    ReadCachedPieces, ReadExtent, ServerRequest, VolumeRequest, VoteOnEviction, VoteOnExit,
    WarmVolume,
};
use snapdisk_protocol::{Introduction, decode_message};
use snapdisk_replica::ReplicaCall;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let _ = (decode_message::<Introduction>(input), decode_message::<ReplicaCall>(input));
    let _ = decode_message::<OwnerError>(input);
    decode_server_request::<AcquireVolume>(input);
    decode_server_request::<FenceLog>(input);
    decode_server_request::<FindOpenConnections>(input);
    decode_server_request::<GetStatus>(input);
    decode_server_request::<ImportHistory>(input);
    decode_server_request::<JoinPeerSet>(input);
    decode_server_request::<ListCachedPieces>(input);
    decode_server_request::<PeerHeartbeat>(input);
    decode_server_request::<ProbeStore>(input);
    decode_server_request::<ReadCachedPieces>(input);
    decode_server_request::<ReadExtent>(input);
    decode_server_request::<VoteOnEviction>(input);
    decode_server_request::<VoteOnExit>(input);
    decode_server_request::<WarmVolume>(input);
    decode_volume_request::<DetachVolume>(input);
    decode_volume_request::<MoveVolume>(input);
});

fn decode_server_request<R: ServerRequest + DeserializeOwned>(input: &[u8]) {
    let _ = (decode_message::<R>(input), decode_message::<R::Response>(input));
}

fn decode_volume_request<R: VolumeRequest + DeserializeOwned>(input: &[u8]) {
    let _ = (decode_message::<R>(input), decode_message::<R::Response>(input));
}
