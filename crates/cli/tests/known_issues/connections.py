"""Plain NBD connections are reordered, closed, kept open or locked out."""

import socket
import time

import nbd

from harness import (
    BLOCK_BYTES,
    FUA,
    IS_CONTROL,
    BugError,
    Cluster,
    connect_nbd,
    create_block,
    start_write,
    wait_for_reply,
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
