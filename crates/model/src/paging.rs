//! Paged lists.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::CatalogError;

const DEFAULT_PAGE_LENGTH: u32 = 1000;
pub const MAX_PAGE_LENGTH: u32 = 10_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PageRequest {
    /// The previous page's `next_cursor`. Absent for the first page.
    pub cursor: Option<String>,
    /// The maximum number of items, from 1 to 10,000. The default is 1,000.
    pub limit: Option<u32>,
}

impl PageRequest {
    pub fn get_limit(&self) -> Result<usize, CatalogError> {
        match self.limit.unwrap_or(DEFAULT_PAGE_LENGTH) {
            limit @ 1..=MAX_PAGE_LENGTH => Ok(limit as usize),
            limit => Err(CatalogError::InvalidArgument(format!(
                "limit is {limit}; expected 1 to {MAX_PAGE_LENGTH}"
            ))),
        }
    }
}

/// A part of a list. It may have fewer items than the limit, or none, without being the last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Page<T> {
    pub items: Vec<T>,
    /// Opaque. Null on the last page.
    pub next_cursor: Option<String>,
}
