# A reload made a gateway drop the writes before a sole client's DISC

## How it showed
In an independent test of the gateway, by a model, a client queued four writes, DISC and a half-close just after a reload.
The gateway closed the connection and applied none, although no other connection existed.

## Cause
The new program did not know which write had been the connection's last, and took every earlier write for another connection's.

## Fix
Each inherited connection carries its last write number, the last one at which it was open, and the age of its unread input.
A program also checks at once whether the connection is open, which covers a reload from an earlier release.

## Tests
`attach/socket/reload.rs` of the end-to-end tests sends the writes after a reload, and during one.

## Cost
One memory file in the state that a reload passes on. Writes whose DISC and close arrive during a reload *from* an earlier
release are still refused, since that release does not pass the file.
