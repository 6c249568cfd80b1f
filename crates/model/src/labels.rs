//! The syntax of labels, and the filter of a list of volumes.

use std::collections::BTreeMap;

use crate::{CatalogError, validate_name};

pub const MAX_LABEL_COUNT: usize = 16;
const MAX_KEY_LENGTH: usize = 128;
const MAX_VALUE_LENGTH: usize = 256;

pub type Labels = BTreeMap<String, String>;

/// Accepts an empty `value`, which removes a label.
pub fn validate_label_change(key: &str, value: &str) -> Result<(), CatalogError> {
    let is_key_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"._-/".contains(&byte);
    let message = if !(1..=MAX_KEY_LENGTH).contains(&key.len()) {
        format!("a label's key has {} bytes; expected 1 to {MAX_KEY_LENGTH}", key.len())
    } else if !key.bytes().all(is_key_byte) {
        format!("label key {key:?} may contain only ASCII letters, digits, '.', '_', '-' and '/'")
    } else if value.len() > MAX_VALUE_LENGTH {
        format!("label {key} has a value of {} bytes; the limit is {MAX_VALUE_LENGTH}", value.len())
    } else if value.contains(|character: char| character == ',' || character.is_control()) {
        format!("label {key} has the value {value:?}, which contains ',' or a control character")
    } else {
        return Ok(());
    };
    Err(CatalogError::InvalidArgument(message))
}

pub fn validate_labels(labels: &Labels) -> Result<(), CatalogError> {
    if labels.len() > MAX_LABEL_COUNT {
        let message = format!("there are {} labels; the limit is {MAX_LABEL_COUNT}", labels.len());
        return Err(CatalogError::InvalidArgument(message));
    }
    labels.iter().try_for_each(|(key, value)| match value.is_empty() {
        true => Err(CatalogError::InvalidArgument(format!("label {key:?} has an empty value"))),
        false => validate_label_change(key, value),
    })
}

/// Parses texts of the form `KEY=VALUE[,KEY=VALUE...]`. A value may be empty.
pub fn parse_labels(
    texts: impl IntoIterator<Item = impl AsRef<str>>,
) -> Result<Labels, CatalogError> {
    let mut labels = Labels::new();
    for text in texts {
        for label in text.as_ref().split(',') {
            let (key, value) = label.split_once('=').ok_or_else(|| {
                CatalogError::InvalidArgument(format!("label {label:?} is not KEY=VALUE"))
            })?;
            validate_label_change(key, value)?;
            if labels.insert(key.to_owned(), value.to_owned()).is_some_and(|other| other != value) {
                return Err(CatalogError::InvalidArgument(format!("label {key} has two values")));
            }
        }
    }
    Ok(labels)
}

/// Inverts [`parse_labels`].
pub fn format_labels(labels: &Labels) -> String {
    labels.iter().map(|(key, value)| format!("{key}={value}")).collect::<Vec<_>>().join(",")
}

/// Selects the volumes that meet all of its conditions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VolumeFilter {
    pub tenant: Option<String>,
    pub labels: Labels,
    pub name_prefix: String,
}

impl VolumeFilter {
    pub fn validate_fields(&self) -> Result<(), CatalogError> {
        self.tenant.iter().try_for_each(|tenant| validate_name("tenant", tenant))?;
        if !self.name_prefix.is_empty() {
            validate_name("the prefix of a volume", &self.name_prefix)?;
        }
        validate_labels(&self.labels)
    }

    /// An index entry can outlast its label, so the values of the manifest decide.
    pub fn matches_volume(&self, tenant: Option<&str>, labels: &Labels) -> bool {
        self.tenant.as_deref().is_none_or(|expected| tenant == Some(expected))
            && self.labels.iter().all(|(key, value)| labels.get(key) == Some(value))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn labels_round_trip() {
        let labels = parse_labels(["b=x=y,example.com/a=é 1", "b=x=y"]).unwrap();
        assert_eq!(format_labels(&labels), "b=x=y,example.com/a=é 1");
    }

    #[test]
    fn malformed_labels_are_refused() {
        let long_value = format!("a={}", "b".repeat(MAX_VALUE_LENGTH + 1));
        for text in ["", "a", "=b", "a b=c", "a=b\n", "a=b,c", "a=b,a=c", &long_value] {
            assert!(parse_labels([text]).is_err(), "{text:?}");
        }
        assert!(validate_labels(&parse_labels(["a="]).unwrap()).is_err());
    }
}
