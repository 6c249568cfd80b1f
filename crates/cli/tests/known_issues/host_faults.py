"""A server's host withholds a resource."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from harness import (
    BINARY,
    FUA,
    IS_CONTROL,
    STALL_SECONDS,
    BugError,
    Cluster,
    Process,
    create_block,
    wait_until,
)


def log_to_unread_terminal():
    """Nobody reads the server's standard error, which is a terminal. The control uses a pipe."""
    server = Cluster(latency="1ms").add_server()
    _reader, writer = os.pipe() if IS_CONTROL else os.openpty()
    server.spawn_process(stderr=writer)
    wait_until(lambda: server.try_command("status").returncode == 0, "the server starts")
    server.create_volume("work")
    for index in range(1500):
        action = "delete" if index % 2 else "create"
        try:
            server.try_command("snapshot", action, "work@logged", timeout_seconds=STALL_SECONDS)
        except subprocess.TimeoutExpired as error:
            raise BugError(f"an API call hangs on the log: number {index}") from error


def reach_thread_limit():
    """RLIMIT_NPROC drops before the server's first checkpoint. The control keeps the limit."""
    # The host's root is exempt from the limit. A user namespace with one user has no other.
    has_other_users = Path("/proc/self/uid_map").read_text().split()[2] != "1"
    user_id = 61234 if has_other_users else None
    os.chmod(".", 0o755)
    shutil.copy(BINARY, "snapdisk")
    server = Cluster().add_server()
    server.start_process("./snapdisk", user=user_id)
    uri = server.create_volume("work")["uri"]
    if not IS_CONTROL:
        command = ["prlimit", f"--pid={server.process.pid}", "--nproc=1:"]
        subprocess.run(command, user=user_id, check=True)
    script = 'qemu-io -f raw -c "write 0 20M" "$0" && "$@" snapshot create work@first'
    load = Process("load", ["sh", "-c", script, uri, BINARY, "--api", server.api_url])
    # A debug build does not abort in a panic, so the load can hang.
    wait_until(
        lambda: "panicked" in server.process.read_log() or not load.is_running(), "the load ends"
    )
    if "panicked" in (log := server.process.read_log()):
        raise BugError(f"the server panicked at its thread limit: {log[log.index('panicked') :]}")


def take_over_many_records_from_slow_disks():
    """strace delays each read of the peers' replica files by 100 ms. The replicas hold 8,000
    commits of 4 KiB, and 8 in the control."""
    cluster = Cluster()
    owner, *peers = cluster.start_servers(3, has_replicas=True)
    client = owner.connect_new_volume("work", "--durability=replicated")
    owner.wait_for_replica_set()
    client.pwrite(create_block("first"), 0, FUA)
    cluster.store.set_faults(is_unavailable=True)
    for index in range(8 if IS_CONTROL else 8000):
        client.pwrite(index.to_bytes(8) * 512, 0, FUA)
    owner.process.stop_process(signal.SIGKILL)
    for peer in peers:
        options = [f"--attach={peer.process.pid}", f"--trace-path={peer.name}-replicas/replicas"]
        options += ["--inject=pread64:delay_enter=100ms", "--output=/dev/null"]
        wait_until(Process("strace", ["strace", "-f", *options]).read_log, "strace attaches")
    time.sleep(1)
    cluster.store.set_faults()
    time.sleep(45)
    if peers[0].get_volume("work")["owner"] == owner.name:
        raise BugError("the takeover stalls on a few MiB of records")
