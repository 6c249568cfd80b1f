# A forced restore discarded intact writes after wrong range reads

**Found by** an independent test of the core, by a model, with a proxy that zeroed half of the range GETs.

**Symptom.** `volume restore --force` discarded 150 saved writes of a volume without a damaged object.

**Cause.** After a failed checkpoint, the owner proved only that one object could be read correctly. It then took any failure of a
second checkpoint, on any object, for damage.

**Fix.** During that second checkpoint, a block or page whose range reads keep failing is taken from a read of its whole object, with the
usual [proof](wrong-bodies-for-intact-records.md). If it is intact there, the checkpoint continues. So the proof belongs to the very
read that fails. Proving each failed key between attempts was rejected: with many objects, each attempt fails on another.

**Test.** `forced_restore_keeps_the_writes_of_an_owner_whose_range_reads_are_wrong`.

**Cost.** Meanwhile, that server's other failing reads also fetch their whole objects, one at a time.
