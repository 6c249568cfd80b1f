# During an upgrade from 0.1.0, a socket kept its name across another writer

Superseded by [Rolling upgrades from one release only](one-previous-release.md).

**Found by** an independent test of upgrades, by a model.

**Symptom.** One idle server of 0.1.0 was left. A gateway stopped, another socket or a plain client wrote, and the gateway
started again with the same URI. Its client reconnected to the other writer's content.

**Cause.** In format version 1, owners did not write `latest_attachment`, since a server of 0.1.0 drops that field. Every name had salt zero.

**Fix.** Owners write the record in every format. Its loss gives the next attachment a new salt or zero, so in format version 1 an
upgraded server gives no upgraded gateway salt zero. For an owner of an earlier release, the called server chooses a new salt.
The release of format version 2 keeps the record without updating it, so the end of an attachment discards the record of another one.
A new salt for every attachment was rejected on paper: it would change the URI at each restart, also under an upgraded owner.

**Cost.** While a server of 0.1.0 is left, a gateway's restart changes its URI if an older server has owned the volume, or if its
predecessor ran 0.1.0. A reload or resume keeps it. A name that an earlier release gave out in format version 1 has only that release's checks.

**Test.** `socket_name_changes_after_another_writer_during_an_upgrade`.

**A regression.** An independent test of this fix, by a model, mixed all three releases. An owner of format version 2 started another socket's attachment
before the activation, and afterwards wrote its end into the first socket's record, which then kept its name. An endpoint now has another identifier in
format version 1, so a URI from that time changes at the next restart, unless an upgraded owner ends its attachment after the activation.
`socket_name_changes_after_a_writer_that_an_older_owner_serves_across_an_activation` fails without that.
