"""The operator's commands and API calls."""

import os
import signal
import subprocess
import time
from pathlib import Path

from harness import (
    BINARY,
    BLOCK_BYTES,
    IS_CONTROL,
    MIB,
    BugError,
    Cluster,
    Process,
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


def pause_server_of_import():
    """The server is replaced while the import is connected to it. The control kills it."""
    cluster = Cluster()
    servers = cluster.start_servers(3, write_buffer="2MiB")
    cluster.store.set_faults(max_bytes_per_second=2 * MIB)
    Path("image.raw").write_bytes(os.urandom(128 * MIB))

    def find_connected_server():
        statuses = servers[0].run_command("status")["servers"]
        names = [status["name"] for status in statuses if status["connection_count"]]
        return next((server for server in servers if server.name in names), None)

    urls = ",".join(server.api_url for server in servers)
    command = [BINARY, "--api", urls, "volume", "import", "base", "image.raw", "--raw"]
    process = Process("import", command)
    owner = wait_until(find_connected_server, "the import connects")
    owner.process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    try:
        process.wait(45)
    except subprocess.TimeoutExpired as error:
        raise BugError("the import hangs on a paused server") from error


def revoke_during_long_call():
    """The control revokes the credential before the call."""
    cluster = Cluster()
    cluster.enable_tls()
    server = cluster.start_server()
    server.run_command("credentials", "issue", "laptop", "--authority=pki/authority")
    Path("image.raw").write_bytes(os.urandom(MIB))
    server.run_command("volume", "import", "work", "image.raw", "--raw")
    cluster.store.set_faults(is_unavailable=True, operations=["GET"], key_substring="/segments/")
    if IS_CONTROL:
        server.run_command("settings", "set", "--revoke=laptop")
    check = server.spawn_command("check", "work", "--credentials=pki/laptop")
    # The failing GETs keep the call running.
    time.sleep(10)
    server.run_command("settings", "set", "--revoke=laptop")
    time.sleep(10)
    cluster.store.set_faults()
    if check.wait_for_exit() == 0:
        raise BugError("a call received its report after the revocation of its credential")
