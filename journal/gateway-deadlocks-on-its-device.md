# A gateway deadlocked on its own device

## How it showed
An independent test of the gateway, by a model. After SIGKILL during the write-back of a SIGTERM, the process never exited. After a pause of 65 s within
a payload, the device hung. With a full write buffer, a second signal did not exit.

## Cause
A thread in `BLKFLSBUF` waited uninterruptibly for the device, and kept the socket and the state's lock open. The timeout of a payload counted the
gateway's own pause, and ended the device's connection. `NBD_CMD_DISCONNECT` waited for a lock that a blocked sender held.

## Fix
A child process does the write-back. The timeout counts intervals in which the process ran. After a failed detach, the gateway shuts its socket down
before it disconnects the device.

## Tests
`gateway_that_is_killed_during_its_write_back_can_be_resumed`, `pause_of_the_gateway_within_a_payload_is_only_a_stall` and
`second_signal_frees_a_device_whose_write_buffer_is_full` fail without the fix.

## Cost
Each detach of a device starts one process.

## A resize
A test of the clients, also by a model, found a fourth case on Linux 6.12, where a resize waits for the device's requests. A reload now waits for the
resize. A kill during a resize has [its own entry](resize-blocked-new-sockets.md).

## A partition scan
Another test of the clients, by a model, found that the gateway still opened its device, to keep the driver from reassigning it during the detach. After a
connect or a resize, that `open` writes the device back and scans its partitions. In a store outage, neither a second signal nor SIGKILL ended the process.

Now only child processes open the device, for the disconnect too. That child waits 0.5 s for its `open`, and then relies on the backend identifier alone.
The cost is a second process for each detach. `gateway_that_is_killed_during_a_partition_scan_can_be_resumed` and
`second_signal_frees_a_device_during_a_partition_scan` test it.
