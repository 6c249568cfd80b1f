//! The results of listings, distinguished by whether they prove the absence of a key.

use std::ops::Deref;

use crate::ListedObject;

/// Every object of the listed range that existed throughout the listing, and possibly others, in key
/// order. A function that acts on the absence of a key takes this type, which only the store creates.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CompleteListing(pub(crate) Vec<ListedObject>);

impl Deref for CompleteListing {
    type Target = [ListedObject];

    fn deref(&self) -> &[ListedObject] {
        &self.0
    }
}

impl IntoIterator for CompleteListing {
    type Item = ListedObject;
    type IntoIter = std::vec::IntoIter<ListedObject>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

/// A listing that can omit any object. It has no length and no lookup, since it proves no absence.
#[derive(Debug, Default)]
pub struct UnverifiedListing(pub(crate) Vec<ListedObject>);

impl UnverifiedListing {
    pub fn iterate_found_objects(&self) -> impl Iterator<Item = &ListedObject> {
        self.0.iter()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum EmptyPages {
    Verify,
    Trust,
}
