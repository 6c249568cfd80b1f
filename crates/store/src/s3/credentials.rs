//! Selects a credential source from the standard AWS variables.

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key};

use super::ConfigError;

type Variable = (&'static str, Key);

struct Source {
    required: &'static [Variable],
    optional: &'static [Variable],
}

/// In order of precedence.
const SOURCES: [Source; 4] = [
    Source {
        required: &[
            ("AWS_ACCESS_KEY_ID", Key::AccessKeyId),
            ("AWS_SECRET_ACCESS_KEY", Key::SecretAccessKey),
        ],
        optional: &[("AWS_SESSION_TOKEN", Key::Token)],
    },
    Source {
        required: &[
            ("AWS_WEB_IDENTITY_TOKEN_FILE", Key::WebIdentityTokenFile),
            ("AWS_ROLE_ARN", Key::RoleArn),
        ],
        optional: &[
            ("AWS_ROLE_SESSION_NAME", Key::RoleSessionName),
            ("AWS_ENDPOINT_URL_STS", Key::StsEndpoint),
        ],
    },
    Source {
        required: &[(
            "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
            Key::ContainerCredentialsRelativeUri,
        )],
        optional: &[],
    },
    Source {
        required: &[
            ("AWS_CONTAINER_CREDENTIALS_FULL_URI", Key::ContainerCredentialsFullUri),
            ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", Key::ContainerAuthorizationTokenFile),
        ],
        optional: &[],
    },
];

/// A builder without a complete source falls back to the instance metadata service, whatever its
/// endpoint. So an incomplete source is an error, and so is none unless `is_instance_role_enabled`.
pub(super) fn add_credentials(
    mut builder: AmazonS3Builder,
    get_variable: &impl Fn(&str) -> Option<String>,
    is_instance_role_enabled: bool,
) -> Result<AmazonS3Builder, ConfigError> {
    for Source { required, optional } in SOURCES {
        let find_variable = |is_set| {
            required
                .iter()
                .map(|(name, _)| *name)
                .find(|name| get_variable(name).is_some() == is_set)
        };
        let Some(present) = find_variable(true) else { continue };
        if let Some(missing) = find_variable(false) {
            return Err(ConfigError::IncompleteCredentials { present, missing });
        }
        for (name, key) in required.iter().chain(optional) {
            let Some(value) = get_variable(name) else { continue };
            let is_header_value = matches!(key, Key::AccessKeyId | Key::Token);
            if is_header_value && !value.bytes().all(|byte| byte.is_ascii_graphic()) {
                return Err(ConfigError::InvalidCredential(name));
            }
            builder = builder.with_config(*key, value);
        }
        return Ok(builder);
    }
    if is_instance_role_enabled { Ok(builder) } else { Err(ConfigError::NoCredentials) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Only configures a builder: no client is created, so no request can be sent.
    fn configure_builder(names: &[&str]) -> Result<AmazonS3Builder, ConfigError> {
        let get_variable = |name: &str| names.contains(&name).then(|| name.to_lowercase());
        add_credentials(AmazonS3Builder::new(), &get_variable, false)
    }

    #[test]
    fn refuses_missing_and_incomplete_credentials() {
        assert!(matches!(configure_builder(&[]), Err(ConfigError::NoCredentials)));
        assert_eq!(
            configure_builder(&["AWS_ROLE_ARN"]).unwrap_err().to_string(),
            "AWS_ROLE_ARN is set, but AWS_WEB_IDENTITY_TOKEN_FILE is not"
        );
    }

    #[test]
    fn prefers_static_keys() {
        let names =
            ["AWS_ROLE_ARN", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"];
        let builder = configure_builder(&names).unwrap();
        assert_eq!(builder.get_config_value(&Key::Token).unwrap(), "aws_session_token");
        assert_eq!(builder.get_config_value(&Key::RoleArn), None);
    }
}
