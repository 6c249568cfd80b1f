//! The keys of encrypted tenants. They need [`crate::Feature::Encryption`].
//!
//! A master key wraps a tenant's key, and that key encrypts stored blocks. Both use AES-256-GCM-SIV,
//! for which a repeated nonce reveals only whether two messages are equal. So a nonce needs no
//! counter that must survive a crash, and an object that is built twice has identical bytes.

use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::digest::{SHA256, digest};
use bytes::Buf;
use serde::{Deserialize, Serialize};

use crate::envelope::Record;
use crate::{KeyId, MasterKeyFingerprint, keys};

pub const KEYS_PREFIX: &str = "keys/";
pub const KEY_LENGTH: usize = 32;
const TAG_LENGTH: usize = 16;
/// An encrypted payload has a nonce before its ciphertext, and a tag after it.
pub const ENCRYPTION_OVERHEAD_LENGTH: usize = NONCE_LEN + TAG_LENGTH;

pub type KeyBytes = [u8; KEY_LENGTH];

/// Encrypted data cannot be read or written. The data may be intact, so this is never damage.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    #[error(
        "encryption key {name} needs the master key with fingerprint {required}, but this server \
         has {available}; start it with that --master-key"
    )]
    MissingMasterKey { name: KeyName, required: String, available: String },
    #[error("encryption key {0} was destroyed by `snapdisk tenant delete --purge`")]
    Destroyed(KeyName),
    #[error(
        "both records of encryption key {0} are missing or corrupt; put one back, or restore a \
         backup of one of the tenant's volumes under a new name"
    )]
    RecordsLost(KeyName),
    #[error("encryption key {0} does not authenticate a block whose checksum is correct")]
    Authentication(KeyName),
    #[error("a block is encrypted, but its volume has no encryption key")]
    NoKey,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyName {
    pub tenant: String,
    pub id: KeyId,
}

impl fmt::Display for KeyName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.tenant, self.id)
    }
}

impl KeyName {
    /// Returns the object keys of the [`KeyRecord`] and of its copy.
    pub fn list_object_keys(&self) -> [String; 2] {
        let key = format!("{KEYS_PREFIX}{self}");
        let copy_key = keys::get_copy_key(&key);
        [key, copy_key]
    }

    /// Inverts [`Self::list_object_keys`]. Returns `None` for any other object key.
    pub fn parse_object_key(key: &str) -> Option<Self> {
        let (tenant, id) =
            keys::get_original_key(key).strip_prefix(KEYS_PREFIX)?.split_once('/')?;
        Some(Self { tenant: tenant.to_owned(), id: id.parse().ok()? })
    }
}

/// A tenant's key, wrapped by one or more master keys. It is never deleted, because a late duplicate
/// of its creation would restore it. A purge replaces it with a record without wrapped keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRecord {
    pub name: KeyName,
    pub wrapped_keys: Vec<WrappedKey>,
}

impl Record for KeyRecord {
    const MAGIC: [u8; 4] = *b"SDKY";
}

impl KeyRecord {
    pub fn is_destroyed(&self) -> bool {
        self.wrapped_keys.is_empty()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrappedKey {
    pub master_key: MasterKeyFingerprint,
    pub payload: Vec<u8>,
}

struct Cipher(LessSafeKey);

impl Cipher {
    fn new(key: &KeyBytes) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, key).expect("a key has 256 bits")))
    }

    /// Appends the nonce, the ciphertext and the tag to `output`.
    fn append_payload(
        &self,
        nonce: [u8; NONCE_LEN],
        aad: &[u8],
        data: &[u8],
        output: &mut Vec<u8>,
    ) {
        output.extend_from_slice(&nonce);
        let offset = output.len();
        output.extend_from_slice(data);
        let nonce = Nonce::assume_unique_for_key(nonce);
        let tag = self.0.seal_in_place_separate_tag(nonce, Aad::from(aad), &mut output[offset..]);
        output.extend_from_slice(tag.expect("the data is below the cipher's limit").as_ref());
    }

    /// Returns the prefix of `output` that it has filled, or `None` unless `payload` is authentic.
    fn decrypt_payload<'a>(
        &self,
        aad: &[u8],
        payload: &[u8],
        output: &'a mut [u8],
    ) -> Option<&'a [u8]> {
        let (&nonce, rest) = payload.split_first_chunk::<NONCE_LEN>()?;
        let (ciphertext, tag) = rest.split_last_chunk::<TAG_LENGTH>()?;
        let (nonce, output) =
            (Nonce::assume_unique_for_key(nonce), output.get_mut(..ciphertext.len())?);
        self.0.open_separate_gather(nonce, Aad::from(aad), ciphertext, tag, output).ok()?;
        Some(output)
    }
}

/// The master keys of a server, in the order of its `--master-key` options.
#[derive(Clone, Default)]
pub struct MasterKeys(Vec<(MasterKeyFingerprint, Arc<Cipher>)>);

impl fmt::Debug for MasterKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.list_fingerprints().fmt(formatter)
    }
}

/// Returns the fingerprints for an error message.
pub fn format_fingerprints(fingerprints: &[MasterKeyFingerprint]) -> String {
    match fingerprints {
        [] => "none".to_owned(),
        _ => Vec::from_iter(fingerprints.iter().map(ToString::to_string)).join(", "),
    }
}

impl MasterKeys {
    pub fn new(keys: &[KeyBytes]) -> Self {
        let convert = |key: &KeyBytes| {
            let hash = digest(&SHA256, &[b"snapdisk master key".as_slice(), key].concat());
            (MasterKeyFingerprint(hash.as_ref().get_u64()), Arc::new(Cipher::new(key)))
        };
        Self(keys.iter().map(convert).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn list_fingerprints(&self) -> Vec<MasterKeyFingerprint> {
        self.0.iter().map(|(fingerprint, _)| *fingerprint).collect()
    }

    pub fn select_first_key(&self) -> Self {
        Self(self.0.iter().take(1).cloned().collect())
    }

    /// Wraps `key` with each master key. Returns `None` if there is none.
    pub fn wrap_key(&self, name: &KeyName, key: &KeyBytes) -> Option<KeyRecord> {
        let mut nonce = [0; NONCE_LEN];
        nonce[..8].copy_from_slice(&name.id.0.to_le_bytes());
        let wrap = |(master_key, cipher): &(_, Arc<Cipher>)| {
            let mut payload = Vec::new();
            cipher.append_payload(nonce, name.to_string().as_bytes(), key, &mut payload);
            WrappedKey { master_key: *master_key, payload }
        };
        let wrapped_keys = self.0.iter().map(wrap).collect();
        (!self.is_empty()).then(|| KeyRecord { name: name.clone(), wrapped_keys })
    }

    pub fn unwrap_key(&self, record: &KeyRecord) -> Result<KeyBytes, KeyError> {
        let KeyRecord { name, wrapped_keys } = record;
        if record.is_destroyed() {
            return Err(KeyError::Destroyed(name.clone()));
        }
        let unwrap = |wrapped: &WrappedKey| {
            let (_, cipher) = self.0.iter().find(|it| it.0 == wrapped.master_key)?;
            let (aad, mut output) = (name.to_string(), [0; KEY_LENGTH]);
            cipher.decrypt_payload(aad.as_bytes(), &wrapped.payload, &mut output)?.try_into().ok()
        };
        wrapped_keys.iter().find_map(unwrap).ok_or_else(|| KeyError::MissingMasterKey {
            name: name.clone(),
            required: format_fingerprints(&Vec::from_iter(
                wrapped_keys.iter().map(|it| it.master_key),
            )),
            available: format_fingerprints(&self.list_fingerprints()),
        })
    }
}

/// The key of one tenant's blocks in a server's memory. It has no value until a keyring loads it.
pub struct TenantKey {
    name: KeyName,
    cipher: OnceLock<Cipher>,
    is_revoked: AtomicBool,
}

impl fmt::Debug for TenantKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.name.fmt(formatter)
    }
}

impl TenantKey {
    pub fn new(name: KeyName) -> Self {
        Self { name, cipher: OnceLock::new(), is_revoked: AtomicBool::new(false) }
    }

    pub fn get_name(&self) -> &KeyName {
        &self.name
    }

    pub fn set_value(&self, key: &KeyBytes) {
        self.cipher.get_or_init(|| Cipher::new(key));
    }

    /// Afterwards the key decrypts nothing. It still encrypts, so no pending batch fails.
    pub fn revoke_key(&self) {
        self.is_revoked.store(true, Ordering::Release);
    }

    /// Reports whether the key has its value. Fails if it is revoked.
    pub fn check_loaded(&self) -> Result<bool, KeyError> {
        match self.is_revoked.load(Ordering::Acquire) {
            true => Err(KeyError::Destroyed(self.name.clone())),
            false => Ok(self.cipher.get().is_some()),
        }
    }

    fn get_cipher(&self) -> &Cipher {
        self.cipher.get().expect("a session or a read loads the key first")
    }

    pub(crate) fn append_payload(
        &self,
        nonce: [u8; NONCE_LEN],
        aad: &[u8],
        data: &[u8],
        output: &mut Vec<u8>,
    ) {
        self.get_cipher().append_payload(nonce, aad, data, output);
    }

    pub(crate) fn decrypt_payload<'a>(
        &self,
        aad: &[u8],
        payload: &[u8],
        output: &'a mut [u8],
    ) -> Result<&'a [u8], KeyError> {
        let data = self.get_cipher().decrypt_payload(aad, payload, output);
        data.ok_or_else(|| KeyError::Authentication(self.name.clone()))
    }
}
