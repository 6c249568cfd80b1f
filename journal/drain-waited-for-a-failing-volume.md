# `drain` neither ended nor named a volume whose uploads failed

**Found by** an independent test of the operator's tools, by a model. `a43bc3ed` has the bug too.

**How it showed.** While one volume's segment PUTs failed, `drain` had printed nothing after 300 s. `gc` named that volume after 60 s.

**Cause.** A move needs a checkpoint, which retries for ever, and the request waited for every move.

**Fix.** The request fails with the names of the remaining volumes once none has left for 100 s. The moves are not cancelled, and the server stays draining. A deadline for the whole request was not built, since a server with many volumes needs longer.

**Test.** `drain_names_a_volume_that_cannot_checkpoint_and_moves_it_later`.

**Cost.** An API client must repeat a drain whose last move takes over 100 s, as in a long outage.

## An acquisition that cannot commit

Another independent test, by a model, let a client open an idle volume whose manifest PUTs fail. `drain` moved nothing for 250 s, since it waited for the running acquisitions before the moves, and outside that timeout.
It now moves the other volumes meanwhile, and the timeout covers both. The test is `drain_moves_the_other_volumes_beside_an_acquisition_that_cannot_commit`.
After SIGTERM the volumes move too, but the process exits only once that PUT succeeds or it is killed, as for a release that cannot commit.
