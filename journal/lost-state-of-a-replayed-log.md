# A lost log state needed a command although no write was missing

**Found by** a review of the tests that were changed after a failure, by a model. Two tests did part of the recovery themselves.
Both failed again without that help.

| Symptom | Cause | Fix |
|---|---|---|
| After the loss of a closed log's state and a second crash, a volume was refused. `volume recover` then said that it needed no recovery, and it opened. | Only a recovery or a reclamation rebuilt that state, and no log is reclaimed while a volume needs it. | A replay rebuilds the state of a log whose last write the manifest records. |
| Without its state, its member entry and its manifests, a replicated log was never closed or collected. | Its rebuild waits for the incarnation's log, which had no monitor and no entry. | The sweep closes that log first, unless its server renews it. |

**Tests.** `tail_survives_the_loss_of_the_closed_state_that_selected_it` and `collection_closes_a_rebuilt_log_without_a_member_entry`.

**Cost.** Unless the log had a replica set, that acquisition waits a minute for the longest possible lease, instead of failing at once.
