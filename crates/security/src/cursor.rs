//! Encrypted list cursors. A plain cursor names the last volume of its page, which the client's
//! grant may not cover.

use aws_lc_rs::aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey};
use aws_lc_rs::hmac;
use snapdisk_api::{ApiError, ErrorCode};

use crate::token::TokenKey;

/// Equal on all servers of a cluster, so any of them can continue a list.
pub struct CursorCipher(RandomizedNonceKey);

impl CursorCipher {
    pub(crate) fn new(token_key: &TokenKey) -> Self {
        let key = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, token_key.0.as_bytes()), b"cursor");
        Self(RandomizedNonceKey::new(&AES_256_GCM, key.as_ref()).expect("both have 256 bits"))
    }

    pub fn encrypt_cursor(&self, cursor: String) -> String {
        let mut bytes = cursor.into_bytes();
        let nonce = self.0.seal_in_place_append_tag(Aad::empty(), &mut bytes);
        bytes.extend(nonce.expect("a cursor is far below the length limit of AES-GCM").as_ref());
        hex::encode(bytes)
    }

    pub fn decrypt_cursor(&self, cursor: &str) -> Result<String, ApiError> {
        let decrypt = || {
            let mut bytes = hex::decode(cursor).ok()?;
            let (ciphertext, nonce) = bytes.split_last_chunk_mut::<NONCE_LEN>()?;
            let nonce = Nonce::assume_unique_for_key(*nonce);
            String::from_utf8(self.0.open_in_place(nonce, Aad::empty(), ciphertext).ok()?.to_vec())
                .ok()
        };
        decrypt().ok_or_else(|| {
            let message = format!("cursor {cursor:?} is not from this cluster's list of volumes");
            ApiError::new(ErrorCode::InvalidArgument, message)
        })
    }
}
