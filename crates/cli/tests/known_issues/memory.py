"""A server's memory exceeds what its options suggest."""

import os
import random
import time
from pathlib import Path

from harness import IS_CONTROL, KIB, MIB, BugError, Cluster, connect_nbd, start_thread

# The sum of the default write buffer and memory cache.
CONFIGURED_BYTES = 512 * MIB


def read_peak_rss(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) * KIB


def transfer_data(client, length):
    data, generator = os.urandom(length), random.Random(length)
    while True:
        client.pwrite(data, generator.randrange(0, 128 * MIB, length))
        client.flush()
        client.pread(length, generator.randrange(0, 128 * MIB, length))


def run_mixed_load():
    """Small commits, bulk writes and cold reads run together. The control has one client."""
    server = Cluster(latency="50ms").start_server()
    lengths = [960 * KIB] if IS_CONTROL else [960 * KIB, 8 * MIB, 32 * MIB] * 2
    for index, length in enumerate(lengths):
        uri = server.create_volume(f"volume-{index}")["uri"]
        for _ in range(1 if IS_CONTROL else 4):
            start_thread(transfer_data, connect_nbd(uri), length)
    for _ in range(600):
        if read_peak_rss(server.process) > CONFIGURED_BYTES * 5 // 4:
            raise BugError("the RSS exceeds the write buffer and the memory cache by a quarter")
        time.sleep(0.1)
