# A crash of its gateway failed the mount of a deleted snapshot

**Found by** reading, by a model, as a cost of [the check of a snapshot's name](resume-preconditions.md#a-snapshots-name).

**How it showed.** A snapshot expired or was deleted while it was mounted. Its hold kept the data, but a kill of the gateway, or any restart of the agent, disconnected the device.

**Cause.** Every resume required that the name still refers to the snapshot, since a command might mean the name's new snapshot.

**Fix.** The check remains only where a command can have that other meaning. An agent's restart has none, and always resumes. `attach` resumes a connected device while the name is free, and logs a warning.

**Limits.** If another snapshot has the name, `attach` still serves that one. It is still refused for a socket, since nothing shows whether a client waits to reconnect.
A clone of a gateway that is absent for 25 minutes after its original's detach [cannot be protected](snapshot-holds.md#one-hold-for-each-link):
`absent_clone_keeps_a_deleted_snapshot_after_the_detach_of_its_original` shows that.

**Tests.** `restart_resumes_a_deleted_snapshot` and `device_of_a_deleted_snapshot_is_resumed_while_its_name_is_free`.
