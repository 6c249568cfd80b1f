//! The hash chain over an attachment's writes, which detects a second copy of the gateway.
//!
//! A host that is cloned or restored with its memory has the same attachment, write numbers and
//! random state as the original. Only the content of their writes distinguishes the copies. The
//! owner stores the hash that it receives with each write, and returns the last one to a new link.

use std::collections::VecDeque;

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
}

/// The hashes of the last durable write and of all later ones.
#[derive(Default)]
pub(crate) struct WriteChain {
    durable_number: u64,
    durable_hash: WriteHash,
    retained_writes: VecDeque<(WriteDigest, WriteHash)>,
    /// See [`ChainBase::LastUnhashedNumber`]. The writes up to this one have the default hash.
    last_unhashed_number: u64,
}

impl WriteChain {
    /// Continues the chain of an earlier process. The caller then appends its retained writes.
    pub fn resume_chain(durable_number: u64, base: ChainBase) -> Self {
        let chain = Self { durable_number, ..Self::default() };
        match base {
            ChainBase::DurableHash(durable_hash) => Self { durable_hash, ..chain },
            ChainBase::LastUnhashedNumber(last_unhashed_number) => {
                Self { last_unhashed_number, ..chain }
            }
        }
    }

    pub fn append_write(&mut self, digest: WriteDigest) {
        let previous_hash = self.get_hash(self.get_last_number());
        let hash = xxh3_64_with_seed(&digest.0.to_le_bytes(), previous_hash.0);
        self.append_hashed_write(digest, WriteHash(hash >> (u64::BITS - WRITE_HASH_BITS)));
    }

    /// Appends a write whose number an earlier process may have sent with other content and `hash`.
    pub fn append_hashed_write(&mut self, digest: WriteDigest, hash: WriteHash) {
        let is_hashed = self.get_last_number() >= self.last_unhashed_number;
        self.retained_writes.push_back((digest, if is_hashed { hash } else { WriteHash(0) }));
    }

    /// Replaces write `number`, which no owner may have applied, and rehashes the later ones.
    pub fn replace_write(&mut self, number: u64, digest: WriteDigest) {
        self.retained_writes[(number - self.durable_number - 1) as usize].0 = digest;
        self.rehash_writes(number - 1);
    }

    /// Computes the hashes of the writes after `applied` from their current content.
    pub fn rehash_writes(&mut self, applied: u64) {
        let unapplied = self.retained_writes.split_off((applied - self.durable_number) as usize);
        unapplied.into_iter().for_each(|(digest, _)| self.append_write(digest));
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

    /// Fails unless the owner's writes up to `applied` are this gateway's. `applied_hash` is `None`
    /// if a gateway or a server of format version 3 has handled that write.
    pub fn verify_history(
        &self,
        applied: u64,
        applied_hash: Option<WriteHash>,
    ) -> Result<(), GatewayError> {
        let has_diverged = applied > self.get_last_number()
            || applied > self.last_unhashed_number
                && applied_hash.is_some_and(|hash| hash != self.get_hash(applied));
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
    fn unrecorded_writes_keep_their_sent_hashes_until_a_link_resends_them() {
        let owner = extend_chain(WriteChain::default(), &["a", "b", "c"]);
        let mut chain = WriteChain::resume_chain(1, ChainBase::DurableHash(owner.get_hash(1)));
        for number in 2..=3 {
            chain.append_hashed_write(create_digest(""), owner.get_hash(number));
        }
        assert_eq!(list_accepted_numbers(&chain, &owner), [1, 2, 3]);
        let other = extend_chain(WriteChain::default(), &["a", "other", "c"]);
        assert_eq!(list_accepted_numbers(&chain, &other), [1]);
        chain.rehash_writes(2);
        assert_eq!(list_accepted_numbers(&chain, &owner), [1, 2]);
        let replayed = extend_chain(WriteChain::default(), &["a", "b", ""]);
        assert_eq!(list_accepted_numbers(&chain, &replayed), [1, 2, 3]);
    }

    #[test]
    fn resume_verifies_the_writes_after_those_of_format_3() {
        let resume_chain = |durable_number, payloads: &[&str]| {
            let base = ChainBase::LastUnhashedNumber(2);
            extend_chain(WriteChain::resume_chain(durable_number, base), payloads)
        };
        let owner = resume_chain(0, &["a", "b", "c", "d"]);
        let chain = resume_chain(1, &["b", "c", "other"]);
        assert_eq!(list_accepted_numbers(&chain, &owner), [1, 2, 3]);
        assert_eq!(list_accepted_numbers(&resume_chain(2, &["c", "d"]), &owner), [2, 3, 4]);
        assert_eq!(list_accepted_numbers(&resume_chain(2, &["other", "d"]), &owner), [2]);
    }
}
