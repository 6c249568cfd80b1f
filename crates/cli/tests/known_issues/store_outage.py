"""The store is unavailable."""

import contextlib
import ctypes
import os
import socket
import time

import nbd

from harness import (
    FUA,
    IS_CONTROL,
    MIB,
    BugError,
    Cluster,
    connect_nbd,
    create_block,
    start_write,
    wait_for_reply,
)


def shorten_tcp_user_timeouts(process):
    """Sets each nonzero TCP_USER_TIMEOUT of `process` to 10 s."""
    pidfd_getfd, option = 438, (socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT)
    process_descriptor = os.pidfd_open(process.pid)
    for name in os.listdir(f"/proc/{process.pid}/fd"):
        descriptor = ctypes.CDLL(None).syscall(pidfd_getfd, process_descriptor, int(name), 0)
        # These errors are those of closed descriptors, and of others than TCP sockets.
        with contextlib.suppress(OSError, ValueError), socket.socket(fileno=descriptor) as stream:
            if stream.getsockopt(*option):
                stream.setsockopt(*option, 10_000)


def forward_writes_in_long_outage():
    """The outage outlasts the forwarder's TCP_USER_TIMEOUT, which this shortens from 10 minutes.
    The control has no outage."""
    cluster = Cluster()
    owner, forwarder = cluster.start_servers(2)
    client = connect_nbd(forwarder.get_uri(owner.create_volume("work")["export_name"]))
    client.pwrite(create_block("first"), 0, FUA)
    shorten_tcp_user_timeouts(forwarder.process)
    cluster.store.set_faults(is_unavailable=not IS_CONTROL)
    # The owner's lease expires.
    time.sleep(13)
    cookies = [start_write(client, os.urandom(MIB), index * MIB) for index in range(32)]
    try:
        wait_for_reply(client, cookies[-1], 90)
    except nbd.Error as error:
        raise BugError(f"the outage closed a forwarded connection: {error}") from error
