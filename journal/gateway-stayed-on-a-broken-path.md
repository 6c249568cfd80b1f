# A gateway stayed on a broken path to its owner

## How it showed
Tests of the network, by models. A gateway that alone was cut off from its owner stalled for 21.5 s. If the path dropped only large
packets, its I/O failed at the stall timeout. Other servers were reachable in both cases.

## Cause
It asked for a move only after two call timeouts without any message. On the second path, heartbeats kept arriving.

## Fix
After 2 s of silence of an owner that another server confirms, the gateway dials it, and asks for the move unless a greeting or an
error arrives within 1.5 s. It also asks for the move when a link fails after 5 s or more without its first write being applied.

## Tests
`gateway_that_is_cut_off_from_its_owner_fails_over_within_5_seconds` and `gateway_leaves_a_path_that_drops_large_packets`.

## Cost and limits
An interruption of one path for 3.5 s now causes a planned move. Large packets are diagnosed only on the second link, after two of the
server's receive timeouts of 10 s.

## Large replies, and several broken paths
A later test, also by a model, dropped the large packets from some servers, and reads hung for 29 to 81 s. The greeting passed, so the path seemed to
work, and a move could choose another broken path.

The probe is now an `Echo` of 10 KiB, which has 1.5 s more after the greeting. The gateway sends one to each server before it asks that one to take the volume.
A query that is still unanswered when its link fails now counts like a write, since a batch of queries is a large packet too.
`gateway_moves_its_volume_to_the_only_server_whose_large_replies_arrive` and `gateway_leaves_a_path_that_drops_its_batch_of_reads` fail without this.

The cost is one new call, and one more connection for each move. A server of an earlier release rejects `Echo` with a short reply, so only the path
to it is tested. While every path drops large packets, I/O stalls.
