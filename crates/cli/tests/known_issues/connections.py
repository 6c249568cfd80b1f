"""Plain NBD connections are reordered, closed, kept open or locked out."""

import os
import signal
import socket
import struct
import time

import nbd

from harness import (
    BLOCK_BYTES,
    FUA,
    IS_CONTROL,
    KIB,
    MIB,
    STALL_SECONDS,
    BugError,
    Cluster,
    connect_nbd,
    create_block,
    send_write_header,
    start_write,
    wait_for_reply,
    wait_until,
)
from proxy import Proxy


def deliver_abandoned_write():
    """A proxy that answers keepalives holds a write, which the client repeats and overwrites on a
    second connection. The control holds nothing."""
    server = Cluster().start_server()
    export_name = server.create_volume("work")["export_name"]
    proxy = Proxy(server.nbd_port)
    # A pause of the host makes the server close the first connection, so this repeats.
    for _ in range(3):
        first = connect_nbd(f"nbd://127.0.0.1:{proxy.port}/{export_name}")
        first.pwrite(create_block("initial"), 0)
        if not IS_CONTROL:
            proxy.is_forwarding.clear()
        wait_for_reply(first, start_write(first, create_block("old"), flags=0), 3)
        second = connect_nbd(server.get_uri(export_name))
        second.pwrite(create_block("old"), 0)
        second.pwrite(create_block("new"), 0, FUA)
        proxy.is_forwarding.set()
        time.sleep(3)
        if second.pread(BLOCK_BYTES, 0) == create_block("old"):
            raise BugError("an abandoned write replaced a newer saved write")


def fence_owner_during_partial_write():
    """The owner loses the store while a write of 512 bytes needs an uncached block. The control
    reads those bytes."""
    cluster = Cluster()
    peer, _ = cluster.start_servers(2)
    proxy = Proxy(cluster.store.port)
    owner = cluster.start_server(store_endpoint=proxy.url, memory_cache=0)
    client = peer.connect_new_volume("work")
    client.pwrite(os.urandom(16 * MIB), 0, FUA)
    client.shutdown()
    owner.run_command("volume", "move", "work", "--to", owner.name)
    client = connect_nbd(owner.get_uri("work"))
    time.sleep(3)
    proxy.is_forwarding.clear()
    buffer = nbd.Buffer.from_bytearray(bytearray(b"a" * 512))
    cookie = (client.aio_pread if IS_CONTROL else client.aio_pwrite)(buffer, 8 * MIB)
    wait_until(lambda: "fenced" in owner.process.read_log(), "the owner is fenced")
    try:
        assert not wait_for_reply(client, cookie), "the block was cached"
    except nbd.Error:
        return
    raise BugError("the fenced server keeps the connection open")


def move_to_full_server():
    """The target is at --max-connections. In the control it has free slots."""
    source, target = Cluster().start_servers(2, max_connections=8)
    client = source.connect_new_volume("work")
    client.pwrite(create_block("first"), 0)
    target.create_volume("other")
    _clients = [connect_nbd(target.get_uri("other")) for _ in range(4 if IS_CONTROL else 8)]
    source.try_command("volume", "move", "work")
    try:
        client.pwrite(create_block("second"), 0)
    except nbd.Error as error:
        raise BugError(f"the move closed the volume's connection: {error}") from error


def stop_owner_during_forwarded_payload():
    """The payload arrives within its timeout. The control moves the volume instead."""
    owner, forwarder = Cluster().start_servers(2)
    client = connect_nbd(forwarder.get_uri(owner.create_volume("work")["export_name"]))
    client.pwrite(create_block("first"), 0, FUA)
    time.sleep(2)
    stream = send_write_header(client, 32 * MIB)
    # This exceeds the socket buffers, so the forwarder has started to read the payload.
    stream.sendall(bytes(16 * MIB))
    if IS_CONTROL:
        owner.run_command("volume", "move", "work")
    else:
        assert owner.process.stop_process() == 0
    try:
        stream.sendall(bytes(16 * MIB))
        reply = stream.recv(KIB)
    except ConnectionError:
        reply = b""
    if not reply:
        raise BugError("the running forwarder closed the connection")


def fill_slots_without_credentials():
    """The control opens fewer silent connections than there are slots."""
    cluster = Cluster()
    cluster.enable_tls()
    server = cluster.start_server(max_connections=16)
    server.create_volume("work")
    address = ("127.0.0.1", server.nbd_port)
    # The handshake timeout frees the slots, so this repeats.
    for _ in range(3):
        _connections = [socket.create_connection(address) for _ in range(4 if IS_CONTROL else 1200)]
        client = nbd.NBD()
        client.set_tls_certificates("pki/admin")
        try:
            client.connect_uri(f"nbds://localhost:{server.nbd_port}/work")
        except nbd.Error as error:
            raise BugError(f"a client with a credential is locked out: {error}") from error


def reset_connections_before_accept():
    """Health checks end with a reset. In the control they end with a FIN."""
    server = Cluster().start_server()
    address = ("127.0.0.1", server.nbd_port)
    server.process.pause_process()
    for _ in range(100):
        with socket.create_connection(address) as check:
            linger = struct.pack("ii", not IS_CONTROL, 0)
            check.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
    server.process.send_signal(signal.SIGCONT)
    try:
        assert socket.create_connection(address, STALL_SECONDS).recv(8) == b"NBDMAGIC"
    except TimeoutError as error:
        raise BugError("the NBD port stalls after connections that were reset") from error
