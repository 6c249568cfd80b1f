"""Gateways on Unix sockets."""

import shutil
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    BugError,
    Cluster,
    Process,
)


def start_host_gateway(server, host_name, product_uuid):
    """The host is a mount namespace with its own boot_id."""
    Path(f"{host_name}-boot-id").write_text(host_name)
    script = f"""
        mount -t tmpfs tmpfs /sys/class; mkdir -p /sys/class/dmi/id
        echo {product_uuid} >/sys/class/dmi/id/product_uuid
        mount --bind {host_name}-boot-id /proc/sys/kernel/random/boot_id
        exec "$0" --api {server.api_url} attach work --socket {host_name}.sock \
            --record-dir {host_name}-records --state-dir {host_name}-state"""
    return Process(host_name, ["unshare", "--mount", "sh", "-ec", script, BINARY])


def attach_on_clone():
    """The clone has the original's product UUID. The control gives it another one."""
    server = Cluster().start_server()
    server.create_volume("work")
    original = start_host_gateway(server, "original", "uuid-1")
    assert original.wait_for_output()
    shutil.copytree("original-records", "clone-records")
    original.pause_process()
    if start_host_gateway(server, "clone", "uuid-2" if IS_CONTROL else "uuid-1").wait_for_output():
        raise BugError("the clone replaced a live attachment without --force")
