# A forced attach disconnected another attachment's device

**Found by** an independent test of `attach`, by a model.

**Symptom.** `attach work --device /dev/nbd0 --force` failed the mounted `work` of another cluster. The same happened to a
running `--ephemeral` attachment of the same snapshot, which lost its overlay.

**Cause.** The command assumed that it had fenced the device's gateway if the device's identifier began with the same name.

**Fix.** It now needs the status that the device's gateway published, with the same volume identifier. For a snapshot,
whose attachments do not end each other, that gateway must also be dead. Without a status it leaves the device alone, and
names `host free`.

Never disconnecting a running gateway would be simpler, but `--force` has to replace a paused one. A clone of a cluster has
the same identifiers, so a running gateway keeps its device while that is mounted. An unmounted one can still be taken by
a forced attach to the clone; its gateway then saves its writes and detaches, as after `nbd-client -d`.

**Cost.** The device of a dead gateway without a status (release 0.1.0, or another `--record-dir`) needs `host free` first.

**Test.** `forced_attach_leaves_the_device_of_an_attachment_that_it_did_not_end`.
