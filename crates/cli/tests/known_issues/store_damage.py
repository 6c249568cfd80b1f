"""The store or a replica disk loses data, or returns to an earlier state."""

import shutil
import signal

from harness import FUA, IS_CONTROL, BugError, Cluster, create_block, read_first_block


def roll_back_all_replica_disks():
    """After a crash in a store outage, all three replica disks have returned to an earlier state.
    In the control the third is intact."""
    cluster = Cluster()
    servers = cluster.start_servers(3, has_replicas=True, replica_disk="64MiB")
    owner = servers[0]
    directories = [server.options["replica_dir"] for server in servers]
    client = owner.connect_new_volume("work", "--durability=replicated")
    owner.wait_for_replica_set()
    client.pwrite(create_block("first"), 0, FUA)
    cluster.store.set_faults(is_unavailable=True)
    client.pwrite(create_block("older"), 0, FUA)
    for directory in directories:
        shutil.copytree(directory, f"{directory}-backup")
    client.pwrite(create_block("newer"), 0, FUA)
    for server in servers:
        server.process.stop_process(signal.SIGKILL)
    for directory in directories[:2] if IS_CONTROL else directories:
        shutil.copytree(f"{directory}-backup", directory, dirs_exist_ok=True)
    cluster.store.set_faults()
    for server in reversed(servers):
        server.start_process()
    if read_first_block(owner.get_uri("work")) not in (None, create_block("newer")):
        raise BugError("a replicated write is missing with no error")
