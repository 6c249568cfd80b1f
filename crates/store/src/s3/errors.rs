//! Classifies failed requests by HTTP status and S3 error code.
//!
//! The variants of `object_store::Error` are too coarse: `AlreadyExists` stands for both 409 and
//! 412, and `NotFound` for a missing key, a missing bucket and a 404 from a credential service.

use std::error::Error;
use std::iter::successors;

use object_store::RetryError;

use super::validation::InvalidResponse;
use crate::RequestError;

/// Codes of status 400 and 403 that a later attempt can avoid.
const TRANSIENT_CODES: [&str; 7] = [
    "BadDigest",
    "ExpiredToken",
    "IncompleteBody",
    "RequestTimeTooSkewed",
    "RequestTimeout",
    "TokenRefreshRequired",
    "XAmzContentSHA256Mismatch",
];

/// Codes of a rate limit, which some services send with status 400 or 403.
const THROTTLING_CODES: [&str; 7] = [
    "KMS.ThrottlingException",
    "RequestLimitExceeded",
    "ServiceUnavailable",
    "SlowDown",
    "Throttling",
    "ThrottlingException",
    "TooManyRequests",
];

pub(super) fn convert_error(error: object_store::Error) -> RequestError {
    if let Some(InvalidResponse(cause)) = find_cause(&error) {
        return RequestError::InvalidResponse(cause.clone());
    }
    if let Some(response) = find_cause::<RetryError>(&error)
        && let Some(status) = response.status()
    {
        return classify_response(status.as_u16(), response.body().unwrap_or_default());
    }
    // The library has no public type for these two refusals.
    let message = error.to_string();
    if message.contains("redirect without LOCATION") {
        return RequestError::Rejected("status 301: the bucket is in another region".to_owned());
    }
    classify_failed_deletion(&message)
        .unwrap_or_else(|| RequestError::Unavailable(describe_causes(&error)))
}

fn iterate_causes(error: &object_store::Error) -> impl Iterator<Item = &(dyn Error + 'static)> {
    successors(Some(error as &dyn Error), |cause| (*cause).source())
}

fn find_cause<E: Error + 'static>(error: &object_store::Error) -> Option<&E> {
    iterate_causes(error).find_map(|cause| cause.downcast_ref())
}

/// Adds the innermost cause, since only that says why a connection failed.
pub(super) fn describe_causes(error: &object_store::Error) -> String {
    let message = error.to_string();
    match iterate_causes(error).last().map(ToString::to_string) {
        Some(cause) if !message.contains(&cause) => format!("{message}: {cause}"),
        _ => message,
    }
}

/// DeleteObjects reports the failure of a key within a response of status 200, by its code alone.
fn classify_failed_deletion(message: &str) -> Option<RequestError> {
    let (_, details) = message.split_once("DeleteObjects request failed for key")?;
    Some(match details.rsplit_once("(code: ")?.1.trim_end_matches(')') {
        code if THROTTLING_CODES.contains(&code) => RequestError::Throttled,
        "InternalError" | "OperationAborted" => RequestError::Unavailable(message.to_owned()),
        code if TRANSIENT_CODES.contains(&code) => RequestError::Unavailable(message.to_owned()),
        _ => RequestError::Rejected(message.to_owned()),
    })
}

fn classify_response(status: u16, body: &str) -> RequestError {
    let code = get_element_text(body, "Code");
    let describe_response = || {
        let message = get_element_text(body, "Message");
        format!("status {status} {} {message:.300?}", code.escape_debug())
    };
    match (status, code) {
        // Any other 404, as from a proxy, does not prove that the object is missing.
        (404, "NoSuchKey") => RequestError::NotFound,
        (404, "") | (408, _) => RequestError::Unavailable(describe_response()),
        (304 | 412, _) => RequestError::PreconditionFailed,
        (409, _) => RequestError::Conflict,
        (416, "InvalidRange") => RequestError::RangeNotSatisfiable,
        (429 | 503, _) => RequestError::Throttled,
        _ if THROTTLING_CODES.contains(&code) => RequestError::Throttled,
        (400..=499 | 501, _) if !TRANSIENT_CODES.contains(&code) => {
            RequestError::Rejected(describe_response())
        }
        _ => RequestError::Unavailable(describe_response()),
    }
}

fn get_element_text<'a>(xml: &'a str, name: &str) -> &'a str {
    let content = xml.split_once(&format!("<{name}>")).and_then(|(_, rest)| rest.split_once('<'));
    content.map_or("", |(text, _)| text)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn classify_code(status: u16, code: &str) -> RequestError {
        classify_response(
            status,
            &format!("<Error><Code>{code}</Code><Message>m</Message></Error>"),
        )
    }

    #[test]
    fn only_no_such_key_means_missing() {
        assert_eq!(classify_code(404, "NoSuchKey"), RequestError::NotFound);
        assert_eq!(
            classify_code(404, "NoSuchBucket"),
            RequestError::Rejected("status 404 NoSuchBucket \"m\"".to_owned())
        );
        assert!(classify_response(404, "<html>not found</html>").is_transient());
    }

    #[test]
    fn failed_key_of_a_deletion_is_retried_only_for_a_transient_code() {
        let classify_deletion = |code: &str| {
            let source = format!("DeleteObjects request failed for key a: text (code: {code})");
            convert_error(object_store::Error::Generic { store: "S3", source: source.into() })
        };
        for code in ["InternalError", "SlowDown", "ExpiredToken"] {
            assert!(classify_deletion(code).is_transient(), "{code}");
        }
        for code in ["AccessDenied", "InvalidRequest", "ObjectLocked"] {
            assert!(matches!(classify_deletion(code), RequestError::Rejected(_)), "{code}");
        }
    }

    #[test]
    fn separates_transient_errors_from_refusals() {
        for (status, code) in
            [(400, "RequestTimeout"), (400, "Throttling"), (400, "BadDigest"), (409, ""), (502, "")]
        {
            assert!(classify_code(status, code).is_transient(), "{status} {code}");
        }
        for (status, code) in [(400, "InvalidArgument"), (403, "AccessDenied"), (501, "")] {
            assert!(matches!(classify_code(status, code), RequestError::Rejected(_)), "{status}");
        }
    }
}
