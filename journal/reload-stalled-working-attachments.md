# A reload stalled attachments that were working

**Found by** an independent test, by a model.

## A device behind one stalled read

**How it showed.** One uncached read waited for the store, while commits succeeded. A reload passed its probes, stopped reading the device's requests, and waited for that read without a timeout.

**Fix.** Before it stops any client, a reload waits for the requests that were stalled at its start, and is refused after 20 s. Refusing at any stall would fail under a heavy load on a slow store.
For a request that stalls later, the device's transfer has the timeout that a socket's had. The stopped connection still owes replies and cannot be continued, so the gateway replaces its socket,
and the driver sends those requests again.

**Test.** `reload_behind_a_stalled_read_fails_and_does_not_block_the_device`.

## A socket whose request stalls in the last moment

That fix left one case. Such a connection stayed stopped until the request ended, and the socket's other connections for 20 s, although the agent had given up after 2 s.

**Cause.** A stop ended the connection's input at once, which cannot be undone while its task owes replies. Nothing told the attachment of the agent's cancellation.

**Fix.** A stopping connection reads no further request, but its input ends only once all replies are written. Until then the stop can be cancelled, and the agent's cancellation does that.

**Test.** `cancelled_reload_continues_a_connection_that_awaits_a_reply`.

## A volume that renewed credentials lack

**How it showed.** A host's renewed credential omitted one attached volume, whose open link kept working. The agent's reload succeeded, and that attachment stayed `resuming`.

**Cause.** The agent probed four volumes, and one success sufficed. Access, owners and shards differ between volumes.

It also skipped every stalled attachment. If that was the device of a deleted snapshot, the next program disconnected it for good.

**Fix.** It probes every attachment that is neither stalled nor ending, 128 at a time. For a stalled snapshot it looks up the name.

**Cost.** One read and two calls for each attachment, before any client is paused. An idle volume whose owner does not answer now fails the reload.

**Tests.** `reload_is_refused_if_renewed_credentials_lack_one_volume` and `reload_is_refused_for_the_stalled_device_of_a_deleted_snapshot`.
