# What an attach left behind

## How it showed
Independent tests by models. A signal while `attach` started left the volume attached to a dead process. After a restore of the bucket,
`attach --force` always timed out. And the next user of a freed device got EIO from a stall of 5 s.

## Cause
`attach` handled signals, and wrote its state, only once it was ready. It resumed any state with its addresses, although the servers refused that
state's log. And the driver keeps a device's `io_timeout`, which a gateway sets to 200 ms.

## Fix
SIGTERM lets an attach in progress complete, and then detaches. For SIGKILL, the state names the attachment before it is requested, and the next
`attach` replaces it as after a reboot. A state whose log the bucket lacks is [skipped](discarded-retained-writes.md). Every disconnect resets the
timeout to 30 s.

## Tests
`signal_during_the_start_does_not_block_the_volume`, `state_from_before_a_restore_of_the_bucket_does_not_block_a_forced_attach` and
`second_signal_frees_a_device_whose_write_buffer_is_full`.

## Cost
Without a server, a start ends only at a second signal or after 30 s. The attach after a SIGKILL takes 3 s longer, and counts as an unclean end. If the
killed attach had raced with a change of the volume's token, it still needs `--force`.

## A remaining case: a second signal, or a timeout
An independent review of this fix, by a model, sent a second signal during the start. `attach` then deleted the state that named its
attachment, as it did after a timeout, and the next one was refused. The state now stays if the attachment has been requested and no
server has refused it. A start that reaches no server still leaves nothing, so that restarts in an outage accumulate no states.
`second_signal_during_the_start_does_not_block_the_volume` and `timeout_of_the_start_does_not_block_the_volume` fail without this.
