"""Gateways on Unix sockets."""

import os
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import nbd

from harness import (
    BLOCK_BYTES,
    FUA,
    IS_CONTROL,
    MIB,
    STEP_TIMEOUT_SECONDS,
    BugError,
    Cluster,
    Process,
    connect_nbd,
    create_block,
    drop_packets,
    read_first_block,
    start_write,
    wait_for_reply,
    wait_until,
)


def remove_socket_directory():
    """systemd removes a RuntimeDirectory at each stop. The control keeps the directory."""
    server = Cluster().start_server()
    for name in ["first", "second"]:
        server.create_volume(name)
    os.mkdir("run")
    gateway, uri = server.start_gateway("first", socket_path="run/disk.sock")
    options = "driver=nbd,server.type=unix,server.path=run/disk.sock,reconnect-delay=60"
    qemu = Process("qemu", ["qemu-io", "--image-opts", options], stdin=subprocess.PIPE, bufsize=0)
    qemu.stdin.write(b"write -P 1 0 4k\n")
    wait_until(lambda: read_first_block(uri) == b"\x01" * BLOCK_BYTES, "QEMU has written")
    assert gateway.stop_process() == 0
    if not IS_CONTROL:
        shutil.rmtree("run")
        os.mkdir("run")
    _, uri = server.start_gateway("second", socket_path="run/disk.sock")
    qemu.communicate(b"write -P 2 0 4k\n", STEP_TIMEOUT_SECONDS)
    if read_first_block(uri) == b"\x02" * BLOCK_BYTES:
        raise BugError("the client of one volume reconnected and wrote to another")


def fill_write_buffer_in_stall():
    """Writes are both on the heap and in the state directory. The control adds --no-resume."""
    server = Cluster().start_server()
    server.create_volume("work")
    options = ["--no-resume"] if IS_CONTROL else []
    os.mkdir("state", 0o700)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=700", "tmpfs", "state"], check=True)
    gateway, uri = server.start_gateway("work", "--write-buffer=192MiB", *options)
    client = connect_nbd(uri)
    server.process.pause_process()
    cookies = [start_write(client, b"a" * MIB, index * MIB, flags=0) for index in range(256)]
    for _ in range(60):
        assert not wait_for_reply(client, cookies[-1], 1)
        status = Path(f"/proc/{gateway.pid}/status").read_text()
        rss_mib = sum(map(int, re.findall(r"Rss(?:Anon|Shmem):\s*(\d+)", status))) // 1024
        if rss_mib > 192 * 3 // 2:
            raise BugError(f"the gateway's memory exceeds its write buffer: {rss_mib} of 192 MiB")


def drop_large_packets_to_owner():
    """Heartbeats pass, but no payload does. The control drops all packets to the owner's port."""
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "1"], check=True)
    owner, *_ = Cluster().start_servers(3)
    owner.create_volume("work")
    _, uri = owner.start_gateway("work", "--stall-timeout=50s")
    client = connect_nbd(uri)
    client.pwrite(create_block("first"), 0, FUA)
    drop_packets(f"tcp dport {owner.nbd_port} meta length > {0 if IS_CONTROL else 1400}")
    try:
        client.pwrite(create_block("second"), 0, FUA)
    except nbd.Error as error:
        raise BugError(f"the gateway failed beside two reachable servers: {error}") from error


def disconnect_beside_disjoint_writer():
    """The write waits for a possible close, because another connection has written its range.

    The control omits that connection's write.
    """
    server = Cluster().start_server()
    server.create_volume("work")
    _, uri = server.start_gateway("work")
    for attempt in range(10):
        client, previous_writer = connect_nbd(uri), connect_nbd(uri)
        if not IS_CONTROL:
            previous_writer.pwrite(create_block("previous"), 0)
        previous_writer.shutdown()
        time.sleep(3)
        disjoint_writer, block = connect_nbd(uri), create_block(f"attempt-{attempt}")
        start_write(client, block, flags=0)
        client.aio_disconnect()
        for _ in range(20):
            time.sleep(0.05)
            disjoint_writer.pwrite(block, MIB)
        if read_first_block(uri) != block:
            raise BugError("a write before DISC was dropped beside a disjoint writer")


def read_ahead_on_many_connections():
    """Each connection rewrites what a later one has written. The control omits the later write."""
    server = Cluster().start_server()
    server.create_volume("work")
    gateway, uri = server.start_gateway("work", "--write-buffer=16MiB")
    payload = nbd.Buffer.from_bytearray(bytearray(MIB))

    def stream_writes(index, client):
        # The gateway closes a connection whose writes it has refused.
        with suppress(nbd.Error):
            cookies = [client.aio_pwrite(payload, index * MIB) for _ in range(64)]
            wait_for_reply(client, cookies[-1], STEP_TIMEOUT_SECONDS)

    for _ in range(5):
        clients = [connect_nbd(uri) for _ in range(16)]
        if not IS_CONTROL:
            connect_nbd(uri).pwrite(bytes(16 * MIB), 0)
        with ThreadPoolExecutor(len(clients)) as executor:
            list(executor.map(stream_writes, range(len(clients)), clients))
        status = Path(f"/proc/{gateway.pid}/status").read_text()
        peak_mib = int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) // 1024
        if peak_mib > 256:
            raise BugError(f"the read-ahead is outside the write buffer: {peak_mib} MiB")
