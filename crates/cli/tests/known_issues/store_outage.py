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
    KIB,
    MIB,
    BugError,
    Cluster,
    connect_nbd,
    create_block,
    start_write,
    wait_for_reply,
)


def write_large_payload_in_outage():
    """Another volume gets one write of 16 MiB. The control sends it as four writes."""
    cluster = Cluster()
    owner, *_ = cluster.start_servers(3, has_replicas=True)
    database, image = (
        owner.connect_new_volume(name, "--durability=replicated") for name in ["database", "image"]
    )
    owner.wait_for_replica_set()
    for client in [database, image]:
        client.pwrite(create_block("first"), 0, FUA)
    cluster.store.set_faults(is_unavailable=True)
    length = (4 if IS_CONTROL else 16) * MIB
    for offset in range(0, 16 * MIB, length):
        wait_for_reply(image, start_write(image, os.urandom(length), offset, flags=0))
    for _ in range(750):
        if not wait_for_reply(database, start_write(database, create_block("commit"))):
            raise BugError("a replicated commit stalls after another volume's large write")
        time.sleep(0.02)


def overwrite_in_outage():
    """Rewrites the same compressible 512 KiB, which needs little replica space. The control has no
    outage."""
    cluster = Cluster()
    owner, *_ = cluster.start_servers(3, has_replicas=True)
    client = owner.connect_new_volume("work", "--durability=replicated")
    owner.wait_for_replica_set()
    client.pwrite(create_block("first"), 0, FUA)
    cluster.store.set_faults(is_unavailable=not IS_CONTROL)
    for index in range(7000):
        is_near_limit = index > 6000
        cookie = start_write(client, b"a" * (512 * KIB))
        if not wait_for_reply(client, cookie, 10 if is_near_limit else 60):
            assert is_near_limit, f"write {index} stalled"
            raise BugError(f"replicated overwrites stall after {index // 2} MiB")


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
