"""The operator's commands and API calls."""

import http.client
import json
import signal

from harness import (
    BINARY,
    BLOCK_BYTES,
    FIRST_RELEASE,
    IS_CONTROL,
    STEP_TIMEOUT_SECONDS,
    BugError,
    Cluster,
    connect_nbd,
    create_block,
    read_first_block,
    wait_until,
)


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


def delay_snapshot_across_unrecorded_takeover():
    """A request of proven age waits in a paused upgraded server, for under half of its lease, while
    a 0.1.0 owner crashes and takes the volume back. The control upgrades that owner."""
    cluster = Cluster()
    owner_binary = BINARY if IS_CONTROL else FIRST_RELEASE
    owner = cluster.start_server(owner_binary, write_back_delay="30s")
    recipient = cluster.start_server(lease_duration="1m")
    client = owner.connect_new_volume("home")
    client.pwrite(create_block("acknowledged"), 0)
    connection = http.client.HTTPConnection("127.0.0.1", recipient.api_port, STEP_TIMEOUT_SECONDS)
    connection.request("GET", "/livez")
    response = connection.getresponse()
    response.read()
    headers = {
        "Content-Type": "application/json",
        "Server-Clock": response.getheader("Server-Clock"),
        "Request-Age-Milliseconds": "0",
    }
    recipient.process.pause_process()
    connection.request("POST", "/v1/volumes/home/snapshots", json.dumps({"name": "built"}), headers)
    owner.process.stop_process(signal.SIGKILL)
    owner.start_process(owner_binary)
    wait_until(lambda: read_first_block(owner.get_uri("home")), "the failover ends")
    recipient.process.send_signal(signal.SIGCONT)
    response = connection.getresponse()
    if response.status >= 300:
        error = json.load(response)
        assert error["code"] == "failed_precondition", error
        return
    block = connect_nbd(recipient.get_uri("home@built")).pread(BLOCK_BYTES, 0)
    if block != create_block("acknowledged"):
        raise BugError("a snapshot of proven age lacks an acknowledged write")
