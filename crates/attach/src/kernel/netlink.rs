//! The generic netlink commands of the Linux NBD driver, as in `<linux/nbd-netlink.h>`.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

use neli::consts::nl::NlmF;
use neli::consts::socket::NlFamily;
use neli::err::RouterError;
use neli::genl::{AttrTypeBuilder, Genlmsghdr, GenlmsghdrBuilder, Nlattr, NlattrBuilder};
use neli::nl::NlPayload;
use neli::router::synchronous::NlRouter;
use neli::types::{Buffer, GenlBuffer};
use neli::utils::Groups;
use neli::{Size, ToBytes};

const FAMILY_NAME: &str = "nbd";
const FAMILY_VERSION: u8 = 1;

const COMMAND_CONNECT: u8 = 1;
const COMMAND_DISCONNECT: u8 = 2;
const COMMAND_RECONFIGURE: u8 = 3;

const ATTRIBUTE_INDEX: u16 = 1;
const ATTRIBUTE_SIZE_BYTES: u16 = 2;
const ATTRIBUTE_BLOCK_SIZE_BYTES: u16 = 3;
const ATTRIBUTE_TIMEOUT: u16 = 4;
const ATTRIBUTE_SERVER_FLAGS: u16 = 5;
const ATTRIBUTE_SOCKETS: u16 = 7;
const ATTRIBUTE_DEAD_CONNECTION_TIMEOUT: u16 = 8;
const ATTRIBUTE_BACKEND_IDENTIFIER: u16 = 10;
const SOCKET_ITEM: u16 = 1;
const SOCKET_DESCRIPTOR: u16 = 1;

type Attribute = Nlattr<u16, Buffer>;
type Message = Genlmsghdr<u8, u16>;

pub(super) struct ConnectParameters<'a> {
    /// `None` lets the driver pick a free device, or create one.
    pub index: Option<u32>,
    pub size_bytes: u64,
    pub block_size_bytes: u64,
    /// With zero, the driver resends a request only if its socket has been replaced.
    pub request_timeout: Duration,
    /// How long a new request waits for the replacement of a closed socket.
    pub reconnect_timeout: Duration,
    pub transmission_flags: u16,
    pub backend_identifier: &'a str,
    /// Only one is safe. The driver reads each socket in a work item that never returns, and when
    /// worker threads start slowly, the workqueue's rescuer takes all pending items and runs them
    /// serially. The other sockets' replies are then never read. See `journal/kernel-device.md`.
    pub socket: BorrowedFd<'a>,
}

/// A connection to the driver. Every call blocks until the driver has executed the command.
pub(super) struct NbdNetlink {
    router: NlRouter,
    family: u16,
}

impl NbdNetlink {
    /// Fails with [`io::ErrorKind::NotFound`] if the driver is not loaded.
    pub fn open() -> io::Result<Self> {
        let (router, _) =
            NlRouter::connect(NlFamily::Generic, None, Groups::empty()).map_err(convert_error)?;
        let family = router.resolve_genl_family(FAMILY_NAME).map_err(convert_error)?;
        Ok(Self { router, family })
    }

    /// Returns the index of the connected device.
    pub fn connect(&self, parameters: &ConnectParameters<'_>) -> io::Result<u32> {
        let mut attributes = vec![
            create_attribute(ATTRIBUTE_SIZE_BYTES, parameters.size_bytes)?,
            create_attribute(ATTRIBUTE_BLOCK_SIZE_BYTES, parameters.block_size_bytes)?,
            create_attribute(ATTRIBUTE_TIMEOUT, parameters.request_timeout.as_secs())?,
            create_attribute(ATTRIBUTE_SERVER_FLAGS, u64::from(parameters.transmission_flags))?,
            create_attribute(ATTRIBUTE_BACKEND_IDENTIFIER, parameters.backend_identifier)?,
            create_attribute(
                ATTRIBUTE_DEAD_CONNECTION_TIMEOUT,
                parameters.reconnect_timeout.as_secs(),
            )?,
            create_socket_list(parameters.socket)?,
        ];
        if let Some(index) = parameters.index {
            attributes.push(create_attribute(ATTRIBUTE_INDEX, index)?);
        }
        let reply = self.execute(COMMAND_CONNECT, attributes)?;
        let reply = reply.ok_or_else(|| io::Error::other("NBD_CMD_CONNECT had no reply"))?;
        let attributes = reply.attrs().get_attr_handle();
        attributes.get_attr_payload_as(ATTRIBUTE_INDEX).map_err(io::Error::other)
    }

    /// The driver refuses the command if `backend_identifier` is not the device's.
    pub fn resize(&self, index: u32, backend_identifier: &str, size_bytes: u64) -> io::Result<()> {
        let attributes = vec![
            create_attribute(ATTRIBUTE_INDEX, index)?,
            create_attribute(ATTRIBUTE_BACKEND_IDENTIFIER, backend_identifier)?,
            create_attribute(ATTRIBUTE_SIZE_BYTES, size_bytes)?,
        ];
        self.execute(COMMAND_RECONFIGURE, attributes).map(drop)
    }

    /// Replaces the device's socket if that is closed. Otherwise it succeeds, and ignores `socket`.
    /// In both cases, and without a `socket`, it sets `reconnect_timeout`.
    pub fn reconfigure(
        &self,
        index: u32,
        backend_identifier: &str,
        reconnect_timeout: Duration,
        socket: Option<BorrowedFd<'_>>,
    ) -> io::Result<()> {
        let mut attributes = vec![
            create_attribute(ATTRIBUTE_INDEX, index)?,
            create_attribute(ATTRIBUTE_BACKEND_IDENTIFIER, backend_identifier)?,
            create_attribute(ATTRIBUTE_DEAD_CONNECTION_TIMEOUT, reconnect_timeout.as_secs())?,
        ];
        attributes.extend(socket.map(create_socket_list).transpose()?);
        self.execute(COMMAND_RECONFIGURE, attributes).map(drop)
    }

    /// Fails the requests in flight. The device is free once its last user has closed it.
    pub fn disconnect(&self, index: u32) -> io::Result<()> {
        self.execute(COMMAND_DISCONNECT, vec![create_attribute(ATTRIBUTE_INDEX, index)?]).map(drop)
    }

    fn execute(&self, command: u8, attributes: Vec<Attribute>) -> io::Result<Option<Message>> {
        let request: Message = GenlmsghdrBuilder::default()
            .cmd(command)
            .version(FAMILY_VERSION)
            .attrs(attributes.into_iter().collect::<GenlBuffer<_, _>>())
            .build()
            .map_err(io::Error::other)?;
        let responses = self
            .router
            .send::<u16, Message, u16, Message>(self.family, NlmF::ACK, NlPayload::Payload(request))
            .map_err(convert_error)?;
        let mut reply = None;
        for response in responses {
            reply = reply.or(response.map_err(convert_error)?.get_payload().cloned());
        }
        Ok(reply)
    }
}

fn create_socket_list(socket: BorrowedFd<'_>) -> io::Result<Attribute> {
    let descriptor = create_attribute(SOCKET_DESCRIPTOR, socket.as_raw_fd())?;
    let item = create_attribute(SOCKET_ITEM, ())?.nest(&descriptor).map_err(io::Error::other)?;
    create_attribute(ATTRIBUTE_SOCKETS, ())?.nest(&item).map_err(io::Error::other)
}

fn create_attribute(kind: u16, payload: impl Size + ToBytes) -> io::Result<Attribute> {
    let kind = AttrTypeBuilder::default().nla_type(kind).build().map_err(io::Error::other)?;
    NlattrBuilder::default().nla_type(kind).nla_payload(payload).build().map_err(io::Error::other)
}

fn convert_error<T: std::fmt::Debug, P: std::fmt::Debug>(error: RouterError<T, P>) -> io::Error {
    match error {
        RouterError::Nlmsgerr(message) => io::Error::from_raw_os_error(-*message.error()),
        other => io::Error::other(other.to_string()),
    }
}
