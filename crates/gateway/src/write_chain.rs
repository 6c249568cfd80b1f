//! The hash chain over an attachment's writes, which detects a second copy of the gateway.
//!
//! A host that is cloned or restored with its memory has the same attachment, write numbers and
//! random state as the original. Only the content of their writes distinguishes the copies. The
//! owner stores the hash that it receives with each write, and returns the last one to a new link.

use std::collections::VecDeque;
use std::ops::Range;

use snapdisk_block::WriteKind;
use snapdisk_format::manifest::WriteHash;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::error::GatewayError;

/// A hash and its checksum must fit into one atomic word of the write ring.
pub(crate) const WRITE_HASH_BITS: u32 = 48;

/// The hash of the offset, kind and payload of one write.
#[derive(Clone, Copy)]
pub(crate) struct WriteDigest(u64);

impl WriteDigest {
    /// The ring's CRC32C would not do: it is equal for all blocks that contain their own CRC32C, as
    /// an ext4 superblock does.
    pub fn new(offset: u64, kind: WriteKind, payload: &[u8]) -> Self {
        let words = match kind {
            WriteKind::Data => [offset, 0, xxh3_64(payload)],
            WriteKind::Zeros { length } => [offset, 1, length.into()],
        };
        Self(xxh3_64(words.map(u64::to_le_bytes).as_flattened()))
    }
}

/// The value from which a resumed process recomputes the hashes of the retained writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ChainBase {
    DurableHash(WriteHash),
    /// The last write of a gateway of format version 3, which computes no hashes. The chain starts
    /// after it, so that every later process computes the same hashes for the later writes.
    LastUnhashedNumber(u64),
    Unknown,
}

/// The hashes of the last durable write and of all later ones.
#[derive(Default)]
pub(crate) struct WriteChain {
    durable_number: u64,
    durable_hash: WriteHash,
    retained_writes: VecDeque<(WriteDigest, WriteHash)>,
    /// The writes that an earlier process may have sent with other hashes than this one computes.
    unverifiable_numbers: Range<u64>,
    /// See [`ChainBase::LastUnhashedNumber`]. The writes up to this one have the default hash.
    last_unhashed_number: u64,
}

impl WriteChain {
    /// Continues the chain of an earlier process. The caller then appends its writes up to
    /// `unrecorded_numbers.end`, with empty ones for `unrecorded_numbers`.
    pub fn resume_chain(
        durable_number: u64,
        base: ChainBase,
        unrecorded_numbers: Range<u64>,
    ) -> Self {
        let mut chain =
            Self { durable_number, unverifiable_numbers: unrecorded_numbers, ..Self::default() };
        match base {
            ChainBase::DurableHash(hash) => chain.durable_hash = hash,
            ChainBase::LastUnhashedNumber(number) => chain.last_unhashed_number = number,
            ChainBase::Unknown => chain.unverifiable_numbers.start = durable_number,
        }
        chain
    }

    pub fn append_write(&mut self, digest: WriteDigest) {
        let previous_hash = self.get_hash(self.get_last_number());
        let hash = match self.get_last_number() < self.last_unhashed_number {
            true => 0,
            false => xxh3_64_with_seed(&digest.0.to_le_bytes(), previous_hash.0),
        };
        self.retained_writes.push_back((digest, WriteHash(hash >> (u64::BITS - WRITE_HASH_BITS))));
    }

    /// Replaces write `number`, which no owner may have applied, and rehashes the later ones.
    pub fn replace_write(&mut self, number: u64, digest: WriteDigest) {
        let replaced = self.retained_writes.split_off((number - self.durable_number - 1) as usize);
        self.append_write(digest);
        replaced.into_iter().skip(1).for_each(|(digest, _)| self.append_write(digest));
    }

    pub fn free_writes(&mut self, durable_number: u64) {
        self.durable_hash = self.get_hash(durable_number);
        self.retained_writes.drain(..(durable_number - self.durable_number) as usize);
        self.durable_number = durable_number;
    }

    /// `number` is that of the last durable write or of a retained one.
    pub fn get_hash(&self, number: u64) -> WriteHash {
        match (number - self.durable_number).checked_sub(1) {
            Some(index) => self.retained_writes[index as usize].1,
            None => self.durable_hash,
        }
    }

    /// Like [`Self::get_hash`], but `None` if an owner may have received another hash with that write.
    pub fn find_verifiable_hash(&self, number: u64) -> Option<WriteHash> {
        (number > self.last_unhashed_number && !self.unverifiable_numbers.contains(&number))
            .then(|| self.get_hash(number))
    }

    /// Fails unless the owner's writes up to `applied` are this gateway's. `applied_hash` is `None`
    /// if a gateway or a server of format version 3 has handled that write.
    pub fn verify_history(
        &self,
        applied: u64,
        applied_hash: Option<WriteHash>,
    ) -> Result<(), GatewayError> {
        let has_diverged = applied > self.get_last_number()
            || applied_hash
                .zip(self.find_verifiable_hash(applied))
                .is_some_and(|(actual, expected)| actual != expected);
        if has_diverged { Err(GatewayError::Diverged { applied }) } else { Ok(()) }
    }

    fn get_last_number(&self) -> u64 {
        self.durable_number + self.retained_writes.len() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_digest(payload: &str) -> WriteDigest {
        WriteDigest::new(0, WriteKind::Data, payload.as_bytes())
    }

    fn extend_chain(mut chain: WriteChain, payloads: &[&str]) -> WriteChain {
        payloads.iter().for_each(|payload| chain.append_write(create_digest(payload)));
        chain
    }

    /// Returns the writes of `owner`, from `chain`'s last durable one, after which `chain` can link.
    fn list_accepted_numbers(chain: &WriteChain, owner: &WriteChain) -> Vec<u64> {
        (chain.durable_number..=owner.get_last_number())
            .filter(|&number| chain.verify_history(number, Some(owner.get_hash(number))).is_ok())
            .collect()
    }

    #[test]
    fn only_a_common_prefix_is_accepted() {
        let mut chain = extend_chain(WriteChain::default(), &["a", "b", "c", "d"]);
        chain.free_writes(1);
        let owner = extend_chain(WriteChain::default(), &["a", "b", "other", "d", "e"]);
        assert_eq!(list_accepted_numbers(&chain, &owner), [1, 2]);
        assert_eq!(chain.verify_history(4, None), Ok(()));
        assert_eq!(chain.verify_history(5, None), Err(GatewayError::Diverged { applied: 5 }));
    }

    #[test]
    fn digest_covers_offset_kind_and_length() {
        let writes = [
            (0, WriteKind::Data),
            (1, WriteKind::Data),
            (0, WriteKind::Zeros { length: 0 }),
            (0, WriteKind::Zeros { length: 1 }),
            (1, WriteKind::Zeros { length: 1 }),
        ];
        let digests = writes.map(|(offset, kind)| WriteDigest::new(offset, kind, &[]).0);
        assert_eq!(std::collections::BTreeSet::from(digests).len(), writes.len());
    }

    #[test]
    fn replacement_of_a_write_changes_all_later_hashes() {
        let original = extend_chain(WriteChain::default(), &["a", "b", "c"]);
        let mut chain = extend_chain(WriteChain::default(), &["a", "b", "c"]);
        chain.replace_write(2, create_digest(""));
        assert_eq!(list_accepted_numbers(&original, &chain), [0, 1]);
        let resumed = extend_chain(WriteChain::default(), &["a", "", "c"]);
        assert_eq!(list_accepted_numbers(&resumed, &chain), [0, 1, 2, 3]);
    }

    #[test]
    fn resume_skips_only_the_writes_whose_hashes_it_cannot_compute() {
        let owner = extend_chain(WriteChain::default(), &["a", "b", "c", "d"]);
        let known = ChainBase::DurableHash(owner.get_hash(1));
        for (base, expected) in [(known, &[1, 3][..]), (ChainBase::Unknown, &[1, 2, 3])] {
            let chain = WriteChain::resume_chain(1, base, 3..4);
            let chain = extend_chain(chain, &["other", "", "d"]);
            assert_eq!(list_accepted_numbers(&chain, &owner), expected);
        }
    }

    #[test]
    fn resume_verifies_the_writes_after_those_of_format_3() {
        let resume_chain = |durable_number, payloads: &[&str]| {
            let base = ChainBase::LastUnhashedNumber(2);
            extend_chain(WriteChain::resume_chain(durable_number, base, 5..5), payloads)
        };
        let owner = resume_chain(0, &["a", "b", "c", "d"]);
        let chain = resume_chain(1, &["b", "c", "other"]);
        assert_eq!(list_accepted_numbers(&chain, &owner), [1, 2, 3]);
        assert_eq!(list_accepted_numbers(&resume_chain(2, &["c", "d"]), &owner), [2, 3, 4]);
        assert_eq!(list_accepted_numbers(&resume_chain(2, &["other", "d"]), &owner), [2]);
    }
}
