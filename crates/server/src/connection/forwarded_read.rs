//! A large forwarded read, which holds no memory that others need while it waits for its owner.
//!
//! The owner can delay a reply for any time, as under a bandwidth limit. So a read that has waited
//! returns its reservation if other requests need it, and reserves again when its data arrives. It
//! cannot wait for memory then, since that would block the link's heartbeats. So without memory it
//! discards the data, and is sent once more, with a reservation that it keeps.

use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use snapdisk_nbd::{Client, ClientError, Command, ErrorCode, Request, Response};
use snapdisk_runtime::{FairBudget, FairPermit, Runtime, TenantId};

use crate::export::ReservedData;

/// The reserve of the forwarding budget admits reads of up to this length.
const MAX_SMALL_READ_BYTES: u32 = 1 << 20;
/// Above the latency of a cold read, which would otherwise be repeated on a busy forwarder.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Makes the dispatcher submit the request to its next link.
const RELEASE_ERROR: ClientError = ClientError::Server(ErrorCode::Shutdown);

pub(super) fn is_large_read(request: &Request) -> bool {
    request.command == Command::Read && request.length > MAX_SMALL_READ_BYTES
}

#[derive(Clone)]
pub(super) struct ForwardedRead {
    pub runtime: Runtime,
    pub budget: FairBudget,
    pub tenant: TenantId,
    pub request: Request,
}

struct ReadMemory {
    permit: Option<FairPermit>,
    has_data_arrived: bool,
}

impl ForwardedRead {
    /// Sends the request before it returns. The data of the result holds its reservation.
    pub fn send_request<P: Fn() -> bool + Send + Sync>(
        self,
        client: &Arc<Client>,
        permit: FairPermit,
        is_draining: P,
    ) -> impl Future<Output = Result<Response, ClientError>> + use<P> {
        let memory =
            Arc::new(Mutex::new(ReadMemory { permit: Some(permit), has_data_arrived: false }));
        let (read, filter_memory) = (self.clone(), memory.clone());
        let accept_data = move || read.reserve_arriving_data(&mut filter_memory.lock());
        let mut reply = client.send_filtered_read(self.request, accept_data);
        let client = Arc::downgrade(client);
        async move {
            let response = loop {
                if let Ok(result) = self.runtime.timeout(CHECK_INTERVAL, &mut reply).await {
                    break result?;
                }
                let mut memory = memory.lock();
                if !memory.has_data_arrived && self.budget.is_exhausted() {
                    self.runtime.mark_coverage("forwarded_read_returned_memory");
                    memory.permit = None;
                }
            };
            let permit = memory.lock().permit.take();
            let (response, _permit) = match permit {
                Some(permit) => (response, permit),
                None => self.repeat_request(&client, &is_draining).await?,
            };
            Ok(match response {
                Response::Data(data) => {
                    Response::Data(Bytes::from_owner(ReservedData { data, _permit }))
                }
                response => response,
            })
        }
    }

    fn reserve_arriving_data(&self, memory: &mut ReadMemory) -> bool {
        memory.has_data_arrived = true;
        if memory.permit.is_none() {
            let length = self.budget.get_capacity_bytes().min(self.request.length.into());
            memory.permit = self.budget.try_reserve(self.tenant, length as u32);
        }
        memory.permit.is_some()
    }

    async fn repeat_request(
        &self,
        client: &Weak<Client>,
        is_draining: &impl Fn() -> bool,
    ) -> Result<(Response, FairPermit), ClientError> {
        self.runtime.mark_coverage("forwarded_read_repeated");
        let mut reservation = pin!(self.budget.reserve(self.tenant, self.request.length));
        let permit = loop {
            match self.runtime.timeout(CHECK_INTERVAL, &mut reservation).await {
                Ok(permit) => break permit,
                // The connection's released requests keep their memory until the drain has ended.
                Err(_) if is_draining() => return Err(RELEASE_ERROR),
                Err(_) => {}
            }
        };
        let reply = client.upgrade().ok_or(RELEASE_ERROR)?.send(self.request, Bytes::new());
        Ok((reply.await?, permit))
    }
}
