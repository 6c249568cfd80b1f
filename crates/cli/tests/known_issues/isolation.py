"""One volume's requests stall those of other volumes."""

import contextlib
import os
import random
import socket
import struct
import subprocess
import time

import nbd

from harness import (
    BLOCK_BYTES,
    IS_CONTROL,
    KIB,
    MIB,
    BugError,
    Cluster,
    connect_nbd,
    start_thread,
    start_write,
    wait_for_reply,
)


def forward_reads_of_limited_volume():
    """Throttled reads hold the forwarding budget. The control sets no bandwidth limit."""
    owner, forwarder = Cluster().start_servers(2)
    limited_uri, other_uri = (
        forwarder.get_uri(owner.create_volume(name)["export_name"]) for name in ["limited", "other"]
    )
    if not IS_CONTROL:
        owner.run_command("volume", "set", "limited", "--max-bandwidth=1MiB")
    limited, other = connect_nbd(limited_uri), connect_nbd(other_uri)
    cookies = [limited.aio_pread(nbd.Buffer(32 * MIB), 0) for _ in range(8)]
    start_thread(wait_for_reply, limited, cookies[-1], 300)
    for _ in range(40):
        if not wait_for_reply(other, other.aio_pread(nbd.Buffer(4 * MIB), 0)):
            raise BugError("a read of a volume without a limit stalls")
        time.sleep(0.5)


def fail_gets_of_one_volume():
    """The GETs are retried after their reader has left. In the control no GET fails."""
    cluster = Cluster()
    server = cluster.start_server()
    volumes = [server.create_volume(name) for name in ["failing", "healthy"]]
    for volume in volumes:
        client = connect_nbd(volume["uri"])
        for offset in range(0, 128 * MIB, 4 * MIB):
            client.pwrite(os.urandom(4 * MIB), offset)
        client.shutdown()
        server.run_command("snapshot", "create", f"{volume['name']}@filled")
    server.restart_process()
    failing, healthy = (connect_nbd(volume["uri"]) for volume in volumes)
    # This caches the block map.
    subprocess.run(["nbdinfo", "--map", volumes[0]["uri"]], check=True)
    if not IS_CONTROL:
        prefix = f"{volumes[0]['id']}/segments"
        cluster.store.set_faults(is_unavailable=True, operations=["GET"], key_substring=prefix)
    offsets = random.Random(0).sample(range(0, 128 * MIB, 256 * KIB), 500)
    cookies = [failing.aio_pread(nbd.Buffer(BLOCK_BYTES), offset) for offset in offsets]
    wait_for_reply(failing, cookies[-1], 5)
    del failing
    for offset in range(0, 128 * MIB, 16 * MIB):
        if not wait_for_reply(healthy, healthy.aio_pread(nbd.Buffer(4 * MIB), offset)):
            raise BugError("a cold read of a healthy volume stalls")


def send_slow_write(client):
    """Sends almost 32 MiB at 1 MiB/s, which is within the payload timeout."""
    length = 32 * MIB - BLOCK_BYTES
    stream = socket.socket(fileno=os.dup(client.aio_get_fd()))
    stream.setblocking(True)
    stream.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 1, 1, 0, length))
    with contextlib.suppress(OSError):
        for offset in range(0, length, 128 * KIB):
            stream.sendall(bytes(min(128 * KIB, length - offset)))
            time.sleep(0.125)


def send_slow_payloads_to_two_volumes():
    """The control sends them to one volume."""
    server = Cluster().start_server()
    idle = server.connect_new_volume("idle")
    uris = [server.create_volume(f"slow-{index}")["uri"] for index in range(1 if IS_CONTROL else 2)]
    for clients in [[connect_nbd(uri) for _ in range(6)] for uri in uris]:
        for client in clients:
            start_thread(send_slow_write, client)
        time.sleep(2)
    for _ in range(10):
        if not wait_for_reply(idle, start_write(idle, os.urandom(256 * KIB))):
            raise BugError("a write to an idle volume stalls")
        time.sleep(0.5)
