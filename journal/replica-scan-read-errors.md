# A read error made an intact replica look short or absent

**Found by** an independent test of recovery, by a model. With two of three disks empty, three reads of one sector of the
third failed within 40 ms. The log closed without 24 of 120 FUA writes, and nothing reported it. If the catalog's reads
failed instead, the next new replica overwrote the catalog.

**Cause.** After three attempts, the scan took an unreadable range for an empty one. The frame that proves a record's
existence is the next one, so the loss of the last extent left no gap. A seal had the same mistake: an I/O error ended
the copy there, and a longer but outdated copy could then win.

**Fix.** The scan repeats each request until it succeeds, and nothing is written before its end. From its first error on,
seals fail at once, so that `status` names the server. An I/O error also fails a seal. Only bytes that were
read and fail their checksum count as damage.

Skipping an unreadable extent if the catalog does not need it was rejected: the catalog does not say which extents hold
the newest records.

**Tests.** `file_is_neither_trusted_nor_written_until_its_scan_succeeds` and
`read_error_fails_a_seal_instead_of_shortening_its_copy`. The simulator now fails requests on every replica disk, not
only on the two that may lose data.

**Cost.** One lasting bad sector makes a restarted server's whole file unusable, until an operator copies its readable
sectors to a new file or empties the directory. If no member of a set kept running, its volumes wait for that, or for
`declare-lost`.
