# The activation of format version 5 counted a gateway's flushes twice

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A new gateway sent 200 flushes during an upgrade. After the activation, `tenant show` had 400.

**Cause.** Until the activation, the owner counts the gateway's own flushes. The gateway's [reports](usage-counts-across-moves.md) are cumulative, and the first one that counted was added in full.

**Fix.** A first report counts in full only if its owner has started the attachment and has counted no flush of it. Otherwise it only sets the base for the next.

**Test.** `flushes_from_before_the_activation_count_once`.

**Cost.** After a crash of the owner before any manifest has a report, the flushes until then are omitted, as the reads and writes are.
