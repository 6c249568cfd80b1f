"""Plain NBD connections are reordered, closed, kept open or locked out."""

import time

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
