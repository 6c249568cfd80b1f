# A gateway threw away writes that it could still save

## How it showed
Independent tests of `attach` and of the gateway, by models, lost an acknowledged write in each of these ways:

1. one `attach`, or a renewal, with a credential that lacks the volume;
2. `attach --force` just after SIGKILL, or with another spelling of `--api`;
3. the state of an ended attachment beside that of the current one;
4. `host free --all` during a reload;
5. a paused 0.1.0 server that returned after an upgrade, and refused the newer format.

## Cause
Each took something for the end of the attachment that did not prove it: one server's rejection (1, 5), a lock that stayed busy for
200 ms or two unequal strings (2), the first state in a directory listing (3), and a lock that `exec` had released (4).

## Fix
One rule: retained writes go only once they are durable, their attachment is known to have ended, or the user discards them.

- For an existing attachment, only its end is a final refusal. Servers report a deletion as that, and their own failures as
  unavailability, which also protects released gateways. Released servers distinguish a deletion and a newer format only by the
  message, so the gateway recognizes those texts.
- A gateway that fails keeps its state. `host list` shows it, and `host free` discards it.
- `attach` tries every dead state of its volume. It waits for a busy lock until the holder answers on its control socket, or is seen
  to be stopped by a signal. A longer fixed wait would only have moved the race.
- If the addresses are spelled differently, `attach` asks them for the volume, for the state's log and for their members. A clone has
  the first two as well, so without a common member `--force` is refused. A state whose log the bucket lacks, as after a restore of
  the bucket, is skipped.
- The search for other instances found `--force` on another socket or device. It now saves the dead gateway's writes first.
- A reload holds a second lock across `exec`. Passing on the directory's own lock would have ended a gateway that is reloaded
  into the previous release, which would find that lock busy.

## Tests
`attach/resume/retained_writes.rs` and `host_free_during_a_reload_leaves_the_gateway_running` on real processes, and
`rejection_by_one_server_is_not_final` in virtual time.

## Cost
A resume with the wrong credential logs the refusal at once, but exits only at the stall timeout. A failed gateway's state holds
memory until the next `attach` or `host free`. `--force` can wait 30 s and be refused. The reload *from* an earlier release does not
hold the second lock. State that is damaged, or that follows writes which the volume has lost, is still deleted.
