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
server's receive timeouts of 10 s. A path that drops only large replies was not tested.
