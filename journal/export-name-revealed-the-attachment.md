# An export name revealed its attachment's identifier

**Found by** a reading of the code, by a model. The manual had only advised keeping names and logs secret.

**How it showed.** The identifier is a gateway's only proof of its attachment. The token in its export name was the volume's identifier XOR that one, and six log lines printed it.
Another host with attach access could then open the link, and write to the volume.

**Fix.** The name's salt and the log fields are the first 8 bytes of the identifier's SHA-256. An independent random salt would have needed a new field in two calls, and would not have covered
gateways of the previous release. The checksums that the format already uses are not one-way.

**Cost.** A running attachment keeps its name, and so stays exposed until its next start.
**A regression.** An independent test, by a model, saw an incoming gateway's name change at its next restart, during an upgrade. One owner had answered its attach, and one of the other release had committed its handover.
A handover therefore keeps the identifier as its salt until format version 5 is active, and is exposed for that long. Only a handover that spans the activation still changes its name.

**Tests.** `export_name_does_not_reveal_the_identifier`, `logs_do_not_reveal_the_attachments_identifier` and `export_name_outlasts_a_handover_between_owners_of_two_releases`.
