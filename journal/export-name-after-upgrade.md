# A socket kept its export name across another writer

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A volume was attached before the activation of format version 2. After the upgrade its gateway stopped, a
plain client wrote, and the gateway started again with the same URI. Its client reconnected to changed content.

**Cause.** `latest_attachment` decides whether the name changes, and format version 1 cannot hold it. The end of the
attachment only updated an existing record, and the next start took a missing record for a volume's first attachment.

**Fix.** The end of an attachment creates the record if it is missing. That leaves an attachment that also ended before
the activation. Nothing shows whether a write followed it, so without a record only a volume that was never written
gets the unsalted name.

An independent test of this fix, by a model, found that it changed the URI when a gateway of 0.1.0 was upgraded: that
gateway ignores the salt, and its successor inherited it. Its attachments now start without one.

**Cost.** A socket's URI changes once if its gateway was stopped while the cluster left format version 1, even without
another writer.

**Tests.** `export_name_from_before_the_activation_changes_after_a_plain_write` and
`first_attachment_without_an_endpoint_has_no_name_salt`.
