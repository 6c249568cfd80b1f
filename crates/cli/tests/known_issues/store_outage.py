"""The store is unavailable."""

import contextlib
import ctypes
import os
import shutil
import socket
import subprocess
import time
import urllib.error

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


def run_long_calls_in_outage():
    """The control has no outage."""
    cluster = Cluster()
    server = cluster.start_server()
    server.create_volume("work")
    cluster.store.set_faults(is_unavailable=not IS_CONTROL)
    commands = ["check work", "gc work", "snapshot run-schedules"]
    calls = {line: server.spawn_command(*line.split(), "--api-timeout=3s") for line in commands}
    time.sleep(40)
    if hanging := [line for line, process in calls.items() if process.is_running()]:
        raise BugError(f"commands hang beyond --api-timeout: {hanging}")


def fill_disk_of_emulator():
    """Another file fills the emulator's filesystem for one PUT. The control leaves 32 MiB free."""
    os.mkdir("disk")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=96M", "tmpfs", "disk"], check=True)
    store = Cluster(storage_option="--data-dir=disk/store").store
    store.put_object("first", create_block("first"))
    with open("disk/filler", "wb") as filler:
        length = shutil.disk_usage("disk").free - (32 * MIB if IS_CONTROL else 0)
        os.posix_fallocate(filler.fileno(), 0, length)
    with contextlib.suppress(urllib.error.HTTPError):
        for index in range(500):
            store.put_object(f"object-{index}", os.urandom(KIB))
    os.remove("disk/filler")
    for _ in range(5):
        with contextlib.suppress(urllib.error.HTTPError):
            store.put_object("last", create_block("last"))
            return
        time.sleep(1)
    raise BugError("the emulator fails each PUT although its disk has space again")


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
