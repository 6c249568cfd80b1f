# A takeover stored a wrong response for a copy as its entry

**Found by** an independent test of the [entry copies](lost-last-log-entry.md), by a model. A server crashed when only the copy of its last entry
had arrived, and GETs of that copy had one wrong bit during the takeover. A saved block then gave EIO for good, although nothing stored was damaged.

**Cause.** The takeover replaced the entry's seal with the copy's body even if that was invalid. Also, a replay treated a copy with
unproven damage as absent, so `volume recover` discarded a lost entry whose copy was intact.

**Fix.** Only a valid copy is ever written. Beside an invalid one the seal stays, but the log continues, and each replay reads the copy
again. Its unproven damage is reported, which no recovery accepts.

**Test.** `wrong_body_for_a_copy_is_neither_stored_nor_discarded`, which failed without either change.

**Cost.** While that copy reads as damaged, the volumes that may have a write in it cannot be opened.
