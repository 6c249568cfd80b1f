# The check of an empty listing read delete markers and foreign keys

**Found by** an independent test, by a model.

**How it showed.** On a mock of a versioned bucket with a day of delete markers, `volume list` sent over 52,000 LISTs and failed. The key `data//report.csv` of another
application blocked a backup to its bucket, and the start of a server.

**Cause.** [The LIST that verifies an empty page](verified-empty-listings.md) had no prefix. The next key after the index is behind the deleted entries of a log, and the
S3 library refuses a whole page for one key with an empty segment.

| Option | Verdict |
|---|---|
| A permanent key before `logs/` and `copies/`, and a parser of our own for the next key | Not built: two mechanisms, and each further directory with many deletions needs another key. |
| A second way only after the first has failed | Not built: a store may answer a LIST through many delete markers with a timeout, which is retried. |
| **The top-level directory without its slash as the prefix** | Chosen. |

**Fix.** The second LIST has the prefix `index` for a listing under `index/`, and asks for one key. The directory's end marker, `index0end-N`, sorts directly after its keys,
and no listing of the directory contains it. It is created when it is first needed. A reader of a backup location may lack the permission, so without that marker it lists as before.

**Tests.** `verification_of_an_empty_page_stays_in_its_directory` and `reader_verifies_an_empty_page_without_a_new_marker`.

**Cost.** The first such listing of each directory and bucket takes three more round trips.
