//! The syntax of volume, snapshot and server names.

use crate::CatalogError;

pub const MAX_NAME_LENGTH: usize = 128;

/// Accepts only names that need no escaping in an object key, a URL, an export name or a shell.
/// `kind` says in the error what the name is for, such as `"volume"`.
pub fn validate_name(kind: &str, name: &str) -> Result<(), CatalogError> {
    let cause = if name.len() > MAX_NAME_LENGTH {
        format!("has {} bytes; the limit is {MAX_NAME_LENGTH}", name.len())
    } else if !name.starts_with(|first: char| first.is_ascii_alphanumeric()) {
        format!("{name:?} must start with an ASCII letter or digit")
    } else if !name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte)) {
        format!("{name:?} may contain only ASCII letters, digits, '.', '_' and '-'")
    } else {
        return Ok(());
    };
    Err(CatalogError::InvalidArgument(format!("{kind} name {cause}")))
}

/// Splits `NAME[@SNAPSHOT]` at its first `@`, without validating either name.
pub fn split_snapshot_name(target: &str) -> (&str, Option<&str>) {
    target.split_once('@').map_or((target, None), |(volume, snapshot)| (volume, Some(snapshot)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn splits_at_the_first_separator() {
        let expected = [("a", None), ("a", Some("b")), ("a", Some("")), ("a", Some("b@c"))];
        assert_eq!(["a", "a@b", "a@", "a@b@c"].map(split_snapshot_name), expected);
    }

    #[test]
    fn accepts_safe_names() {
        for name in ["a", "9", "Work.space_1-b", &"a".repeat(MAX_NAME_LENGTH)] {
            assert_eq!(validate_name("volume", name), Ok(()));
        }
    }

    #[test]
    fn rejects_separators_and_path_components() {
        let long_name = "a".repeat(MAX_NAME_LENGTH + 1);
        for name in ["", "..", "-a", "a/b", "a@b", "a+b", "a b", "a\n", "é", &long_name] {
            let error = validate_name("volume", name).unwrap_err();
            assert!(matches!(error, CatalogError::InvalidArgument(_)), "{name:?}");
        }
    }
}
