//! Bearer tokens: JSON Web Tokens, signed with a key that the authority and the servers share.

use std::path::Path;

use jsonwebtoken::errors::Error;
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use rand::distr::{Alphanumeric, SampleString};
use serde::{Deserialize, Serialize};
use snapdisk_api::Grant;
use time::OffsetDateTime;

use crate::{CredentialError, files};

const ALGORITHM: Algorithm = Algorithm::HS256;
/// More than 256 bits.
const KEY_LENGTH: usize = 48;

#[derive(Serialize, Deserialize)]
struct Claims {
    grant: Grant,
    #[serde(rename = "exp")]
    expires_at_unix_seconds: i64,
}

pub struct TokenKey(pub String);

impl TokenKey {
    pub fn generate() -> Self {
        Self(Alphanumeric.sample_string(&mut rand::rng(), KEY_LENGTH))
    }

    pub fn load(directory: &Path) -> Result<Self, CredentialError> {
        // A truncated file must not become a guessable key.
        files::parse_file(directory, files::TOKEN_KEY, "a key of 48 characters", |text| {
            (text.len() == KEY_LENGTH).then(|| Self(text.to_owned()))
        })
    }

    pub fn create_token(&self, grant: &Grant, expiry: OffsetDateTime) -> Result<String, Error> {
        let claims =
            Claims { grant: grant.clone(), expires_at_unix_seconds: expiry.unix_timestamp() };
        jsonwebtoken::encode(
            &Header::new(ALGORITHM),
            &claims,
            &EncodingKey::from_secret(self.0.as_bytes()),
        )
    }

    pub fn verify_token(&self, token: &str) -> Result<Grant, Error> {
        let mut validation = Validation::new(ALGORITHM);
        validation.leeway = 0;
        let key = DecodingKey::from_secret(self.0.as_bytes());
        Ok(jsonwebtoken::decode::<Claims>(token, &key, &validation)?.claims.grant)
    }
}
