//! The traits of requests between servers, and the registry of their handlers.
//!
//! Any crate can define a request. A server that sends one to itself executes it without encoding.

use std::any::{Any, type_name};

use parking_lot::RwLock;
use serde::Serialize;
use serde::de::DeserializeOwned;
use snapdisk_api::ApiError;
use snapdisk_volume::volume::Volume;

use crate::error::OwnerError;

/// A request that any server executes.
pub trait ServerRequest: Serialize + Send + Sync + 'static {
    /// Identifies the request on the wire.
    const NAME: &str;
    /// The result if another process has the recipient's address. `None` makes that an error.
    const WRONG_RECIPIENT_RESPONSE: Option<Self::Response> = None;

    /// The recipient's component that executes the request.
    type Handler: Clone + Send + Sync + 'static;
    type Response: Serialize + DeserializeOwned + Send;

    fn execute(
        self,
        handler: &Self::Handler,
    ) -> impl Future<Output = Result<Self::Response, ApiError>> + Send;
}

/// An idempotent request that a volume's owner executes.
pub trait VolumeRequest: Serialize + Clone + Send + Sync + 'static {
    /// Identifies the request on the wire.
    const NAME: &str;

    /// The owner's component that executes the request.
    type Handler: Clone + Send + Sync + 'static;
    type Response: Serialize + DeserializeOwned + Send;

    fn execute(
        self,
        handler: &Self::Handler,
        volume: &Volume,
    ) -> impl Future<Output = Result<Self::Response, OwnerError>> + Send;
}

/// One handler of each type. Handlers hold parts of the cluster, so the cluster refers to the
/// registry weakly, and refuses requests once its creator has dropped it.
#[derive(Default)]
pub struct RequestHandlers(RwLock<Vec<Box<dyn Any + Send + Sync>>>);

impl RequestHandlers {
    /// Does nothing if a handler of type `H` is already registered.
    pub fn register_handler<H: Clone + Send + Sync + 'static>(&self, handler: &H) {
        let mut handlers = self.0.write();
        if !handlers.iter().any(|handler| handler.is::<H>()) {
            handlers.push(Box::new(handler.clone()));
        }
    }

    pub(crate) fn get_handler<H: Clone + 'static>(&self) -> H {
        let handler = self.0.read().iter().find_map(|handler| handler.downcast_ref::<H>()).cloned();
        handler.unwrap_or_else(|| panic!("handler {} is not registered", type_name::<H>()))
    }
}
