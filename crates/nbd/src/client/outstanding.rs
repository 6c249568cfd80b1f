//! The requests of one connection that have no reply yet.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{ClientError, Cookie, ErrorCode, Request, Response, TransportError};

type Callback = Box<dyn FnOnce(Result<Response, ClientError>) + Send>;
pub(super) type DataFilter = Box<dyn FnOnce() -> bool + Send>;

/// Callbacks run without the lock, so they may send further requests.
#[derive(Default)]
pub(super) struct OutstandingRequests {
    state: Mutex<State>,
    closed: Notify,
}

#[derive(Default)]
struct State {
    requests: BTreeMap<Cookie, (Request, Callback)>,
    data_filters: BTreeMap<Cookie, DataFilter>,
    last_cookie: u64,
    close_reason: Option<ClientError>,
}

impl OutstandingRequests {
    /// Returns `None`, after failing the request, if the connection is closed.
    pub fn insert(&self, request: Request, callback: Callback) -> Option<Cookie> {
        let mut state = self.state.lock();
        if let Some(reason) = state.close_reason.clone() {
            drop(state);
            callback(Err(reason));
            return None;
        }
        state.last_cookie += 1;
        let cookie = Cookie(state.last_cookie);
        state.requests.insert(cookie, (request, callback));
        Some(cookie)
    }

    /// Call it before the request is sent.
    pub fn set_data_filter(&self, cookie: Cookie, filter: DataFilter) {
        self.state.lock().data_filters.insert(cookie, filter);
    }

    /// Reports whether the data of a READ's reply may be read into memory.
    pub fn accepts_data(&self, cookie: Cookie) -> bool {
        let filter = self.state.lock().data_filters.remove(&cookie);
        filter.is_none_or(|filter| filter())
    }

    pub fn get_request(&self, cookie: Cookie) -> Option<Request> {
        self.state.lock().requests.get(&cookie).map(|(request, _)| *request)
    }

    pub fn complete(&self, cookie: Cookie, result: Result<Response, ErrorCode>) {
        let mut state = self.state.lock();
        let (entry, _filter) = (state.requests.remove(&cookie), state.data_filters.remove(&cookie));
        drop(state);
        if let Some((_, callback)) = entry {
            callback(result.map_err(ClientError::Server));
        }
    }

    /// Fails all present and future requests. The first reason is kept.
    pub fn close(&self, error: TransportError) {
        let mut state = self.state.lock();
        let reason = ClientError::Disconnected(error.into());
        let reason = state.close_reason.get_or_insert(reason).clone();
        let requests = std::mem::take(&mut state.requests);
        let _filters = std::mem::take(&mut state.data_filters);
        drop(state);
        for (_, callback) in requests.into_values() {
            callback(Err(reason.clone()));
        }
        self.closed.notify_waiters();
    }

    pub fn get_close_reason(&self) -> Option<ClientError> {
        self.state.lock().close_reason.clone()
    }

    pub async fn wait_until_closed(&self) -> ClientError {
        loop {
            let notified = self.closed.notified();
            if let Some(reason) = self.get_close_reason() {
                return reason;
            }
            notified.await;
        }
    }
}
