"""Plain NBD connections are reordered, closed, kept open or locked out."""

import signal
import time

from harness import (
    BINARY,
    BLOCK_BYTES,
    FUA,
    IS_CONTROL,
    SECOND_RELEASE,
    BugError,
    Cluster,
    connect_nbd,
    create_block,
    read_first_block,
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


def read_unsaved_write_of_older_owner():
    """A client of `NAME` on an upgraded server reads another client's unflushed write, and then the
    owner, of the second release, crashes. The control upgrades that owner."""
    cluster = Cluster()
    owner = cluster.start_server(BINARY if IS_CONTROL else SECOND_RELEASE, write_back_delay="30s")
    reader_uri = cluster.start_server().get_uri("work")
    writer = owner.connect_new_volume("work")
    reader = connect_nbd(reader_uri)
    block = create_block("unflushed")
    writer.pwrite(block, 0)
    assert reader.pread(BLOCK_BYTES, 0) == block
    owner.process.stop_process(signal.SIGKILL)
    if wait_until(lambda: read_first_block(reader_uri), "the failover ends") != block:
        raise BugError("a client of the bare name reconnected to older content")
