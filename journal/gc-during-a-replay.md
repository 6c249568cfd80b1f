# `gc` fails during a gateway's replay

**Found by** the [fault test](fault-test.md), whose collections reported such volumes.

**How it showed.** `gc` names a volume that "is waiting for its gateway to resend writes after a failover", and so exits with 1.
In virtual time that took a sparse segment, an unflushed write and a kill of the owner. It also happened without a pause of the gateway.

**Cause.** A compaction commits a checkpoint, which is refused until the replay ends. The collection does not repeat it.

**Fix.** The collection starts again each second, for 20 s, since a dead gateway never replays. A first attempt repeated only the compaction
task, and the test still failed: the refused request was the checkpoint that precedes it.

**Test.** `gc_outlasts_a_gateway_replay`.

**Not reproduced:** a report of the same exit status during a server's SIGTERM. At `be673aa`, with three real servers and four volumes to compact, `gc` exited with 0 in all
of 20 runs. The called server, the owner or the third one got SIGTERM 0.05 to 0.6 s into the call, and was restarted at once. In virtual time,
50 shutdowns of the owner or the third server gave no problem either. No volume was attached in those runs.
