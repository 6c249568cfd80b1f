//! A batch record for long retention in memory, where its decoded form is several times as large.

use super::BatchRecord;
use crate::manifest::GatewayPosition;
use crate::{Epoch, VolumeId, WriteSequence};

pub struct PackedBatchRecord {
    pub epoch: Epoch,
    pub previous_sequence: WriteSequence,
    pub last_sequence: WriteSequence,
    gateway_position: Option<GatewayPosition>,
    encoded_layout: Box<[u8]>,
}

impl PackedBatchRecord {
    pub fn new(batch: &BatchRecord) -> Self {
        let layout = postcard::to_stdvec(&batch.layout).expect("a layout has no fallible field");
        Self {
            epoch: batch.epoch,
            previous_sequence: batch.previous_sequence,
            last_sequence: batch.last_sequence,
            gateway_position: batch.gateway_position,
            encoded_layout: layout.as_slice().into(),
        }
    }

    pub fn unpack_record(&self, volume: VolumeId) -> BatchRecord {
        BatchRecord {
            volume,
            epoch: self.epoch,
            previous_sequence: self.previous_sequence,
            last_sequence: self.last_sequence,
            gateway_position: self.gateway_position,
            layout: postcard::from_bytes(&self.encoded_layout).expect("`new` has encoded a layout"),
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.encoded_layout.len()
    }
}
