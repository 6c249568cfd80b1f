"""Snapshots, their schedules and garbage collection."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import FUA, IS_CONTROL, MIB, BugError, Cluster, connect_nbd


def abandon_fork():
    """Two servers get one fork request, as after a retry. The control sends it to one server."""
    cluster = Cluster(latency="50ms")
    servers = cluster.start_servers(2)
    server = servers[0]
    volume = server.create_volume("work")
    connect_nbd(volume["uri"]).pwrite(os.urandom(MIB), 0, FUA)
    server.run_command("snapshot", "create", "work@base")

    def request_fork(recipient, name):
        body, headers = {"name": name, "snapshot": "base"}, {"Idempotency-Key": name}
        status, response = recipient.call_api("POST", "/v1/volumes/work/fork", body, headers)
        assert status < 300, response

    # The requests must overlap, so this repeats.
    for attempt in range(5):
        name = f"fork-{attempt}"
        with ThreadPoolExecutor() as executor:
            list(executor.map(request_fork, servers, [name] * (1 if IS_CONTROL else 2)))
        server.run_command("volume", "delete", name)
    for _ in range(3):
        time.sleep(3)
        server.run_command("gc")
    if pins := cluster.store.list_keys(f"volumes/{volume['id']}/pins/"):
        raise BugError(f"a volume without forks keeps pins: {pins}")


def create_snapshot_during_history_rewrite():
    """5,100 snapshots share a sparse segment, which `gc` compacts. The control has 4,000."""
    cluster = Cluster(latency="20ms")
    server = cluster.start_server()
    volume = server.create_volume("work")
    client = connect_nbd(volume["uri"])
    # This keeps a background collection from compacting the history early.
    cluster.store.set_faults(is_unavailable=True, operations=["LIST"], key_substring=volume["id"])
    client.pwrite(os.urandom(4 * MIB), 0, FUA)
    client.pwrite(os.urandom(3 * MIB), 0, FUA)

    def create_snapshot(index):
        return server.call_api("POST", "/v1/volumes/work/snapshots", {"name": f"s{index}"})

    initial_count = 4000 if IS_CONTROL else 5100
    with ThreadPoolExecutor(32) as executor:
        responses = list(executor.map(create_snapshot, range(initial_count)))
    # The replaced roots count until their pins have been listed.
    cluster.store.delay_responses("LIST", "/pins/")
    collection = server.spawn_command("gc", "work")
    while collection.is_running() and responses[-1][0] == 201:
        responses.append(create_snapshot(len(responses)))
        time.sleep(0.05)
    for index, (status, body) in enumerate(responses):
        if status != 201:
            assert body["code"] == "limit_exceeded" and index < 9000, body
            raise BugError(f"a snapshot below the limit got limit_exceeded: number {index}")
