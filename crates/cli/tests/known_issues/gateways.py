"""Gateways on Unix sockets."""

import os
import re
import shutil
import signal
import subprocess
import time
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


def reload_with_rejected_certificate():
    """An expired certificate replaces the gateway's files. The control omits the reload."""
    cluster = Cluster()
    cluster.enable_tls()
    server, _ = cluster.start_servers(2)
    server.create_volume("work")
    for directory, lifetime in [("current", "1day"), ("renewal", "1s")]:
        options = ["--attach-only", "--valid-for", lifetime, "--output", directory]
        server.run_command("credentials", "issue", "host", "--authority=pki/authority", *options)
    gateway, uri = server.start_gateway("work", "--credentials=current", "--stall-timeout=20s")
    client = connect_nbd(uri)
    time.sleep(3)
    shutil.copytree("renewal", "current", dirs_exist_ok=True)
    server.run_command("volume", "move", "work")
    client.pwrite(create_block("saved"), 0, FUA)
    wait_until(lambda: "keeping the previous" in gateway.read_log(), "the renewal is rejected")
    if not IS_CONTROL:
        reload = server.spawn_command("reload")
        wait_until(lambda: not (reload.is_running() and gateway.is_running()), "the reload ends")
    try:
        client.pread(BLOCK_BYTES, 0)
    except nbd.Error as error:
        raise BugError(f"the reload ended a healthy gateway: {error}") from error


def resume_replaced_gateway():
    """A paused gateway is replaced at its path, and then exits. The control kills it."""
    server = Cluster().start_server()
    server.create_volume("work")
    old_gateway, _ = server.start_gateway("work")
    old_gateway.pause_process()
    os.remove("gateway.sock")
    _, uri = server.start_gateway("work", "--force")
    assert read_first_block(uri)
    old_gateway.stop_process(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
    if not os.path.exists("gateway.sock"):
        raise BugError("the exiting gateway deleted its successor's socket")


def interrupt_starting_gateway():
    """SIGTERM arrives once the attachment is in the store. In the control it follows the start."""
    cluster = Cluster()
    server = cluster.start_server()
    for attempt in range(5):
        name = f"work-{attempt}"
        key = f"volumes/{server.create_volume(name)['id']}/manifest"
        manifest = cluster.store.read_objects(key)
        cluster.store.set_faults(
            slow_response_probability=1,
            slow_response_delay={"min": "1500ms", "max": "1500ms"},
            operations=["PUT"],
            key_substring=key,
        )
        gateway = server.spawn_gateway(name, socket_path=name)
        while cluster.store.read_objects(key) == manifest:
            assert gateway.is_running()
        if IS_CONTROL:
            gateway.wait_for_output()
            time.sleep(1)
        gateway.stop_process()
        time.sleep(3)
        gateway = server.spawn_gateway(name, socket_path=name)
        if not gateway.wait_for_output():
            assert "attached" in gateway.read_log()
            raise BugError(f"the volume stays attached to a dead process: {gateway.read_log()}")
