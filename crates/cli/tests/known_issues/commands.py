"""The operator's commands and API calls."""

import signal
from pathlib import Path

from harness import (
    BINARY,
    BLOCK_BYTES,
    IS_CONTROL,
    BugError,
    Cluster,
    connect_nbd,
    create_block,
    read_first_block,
    wait_until,
)

FIRST_RELEASE = Path(__file__).parents[4] / "target/test-tools/bin/snapdisk-0.1.0"


def expect_token_during_upgrade():
    """A 0.1.0 server gets the token of an export that has lost a write. The control upgrades it."""
    cluster = Cluster()
    old = cluster.start_server(BINARY if IS_CONTROL else FIRST_RELEASE)
    new = cluster.start_server(write_back_delay="10s")
    uri = new.create_volume("home")["uri"]
    client = connect_nbd(uri)
    client.pwrite(create_block("acknowledged"), 0)
    new.restart_process(signal.SIGKILL)
    wait_until(lambda: read_first_block(new.get_volume("home")["uri"]), "the failover ends")
    path = "/v1/volumes/home/snapshots?expected_token=" + uri[-16:]
    if old.call_api("POST", path, {"name": "built"})[0] < 300:
        block = connect_nbd(old.get_uri("home@built")).pread(BLOCK_BYTES, 0)
        if block != create_block("acknowledged"):
            raise BugError("a snapshot with expected_token lacks an acknowledged write")
