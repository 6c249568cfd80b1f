# Refusals for free names left objects for ever

**Found by** a reading of the code, and shown by an independent test of the interfaces, by a model.

**How it showed.** 200 deletions of absent volumes left 400 objects after `gc`.

**Cause.** A [final refusal](final-refusals.md) for a free name is a tombstone and a name record. They were also written for
requests without an idempotency key, which nobody can repeat.

**Fix, in part.** A request without a key stores nothing for a free name.

**Still open.** With a key, which the CLI always sends, the objects stay. A refusal is final however late an attempt arrives, and
an attempt carries no time, so each refused key must be remembered. By reasoning:

| Option | Why not |
|---|---|
| Delete them after some time | A late DELETE can remove a newer name record, and a late attempt can then delete the name's next volume. |
| A bounded record that all names share | Refusals for other names would push a key out, which weakens the promise. Each creation would need another round trip. |
| Record nothing for a client's first attempt | A proxy can duplicate that attempt. |
| Refuse every key that is older than the deleted records | A key is any text that a client chooses, so it has no age. A dated key would make finality depend on clocks. |

The first option was tried in `refusal_for_a_free_name_is_final_only_while_its_objects_exist`: once those objects and the [archived request](duplicates-after-a-lost-record.md) are gone, a
duplicate of the refused deletion deletes the name's next volume. Any design that leaves nothing has that result, because the
store is then the same as if the request were new. The leak is the smaller harm.

**Tests.** `refusals_without_a_key_store_nothing_for_free_names`. `refusals_for_free_names_leave_no_permanent_objects` is expected to fail.

**Cost.** None.
