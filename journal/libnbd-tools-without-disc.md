# The manual said that all of libnbd's tools send `DISC`

## How it showed
An independent test of the clients, by a model. After `nbdfuse` or `nbdsh` had used `NAME`, a restore made servers refuse that name.

## Cause
Both close their connection without `DISC`. A server cannot tell that from a lost connection, whose client may reconnect, so the refusal is needed.

## Fix
The manual names them, and its example of `nbdsh` calls `h.shutdown()`. The product is unchanged.
