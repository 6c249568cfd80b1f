# A reload of the agent closed healthy connections

**Found by** two independent tests, by a model.

## An attachment that started during the reload

**How it showed.** While a reload waited for one slow request, a `PUT` completed, and a client connected. The reload succeeded, and closed that connection.

**Cause.** The reload listed the attachments once, and the agent kept admitting new ones.

**Fix.** No attachment starts from that listing until the reload has ended. The `PUT` waits, and its caller repeats it if the `exec` closes the call. The reload also waits up to 2 s for the
attaches that have begun, before it pauses any client, so that the next program seldom has one to clean up.

**Test.** `reload_keeps_the_connection_of_an_attachment_that_is_requested_during_it`.

## Near the limit of descriptors

**How it showed.** With 90 attachments under a limit of 1,024, a reload was refused for "stalled requests", although there was none, and 10 to 15 connections were closed.

**Cause.** The reload duplicated each socket twice, until the descriptors ran out. A stopped client needs two to continue, and was dropped if it got none.

**Fix.** The reload duplicates each socket once, and is refused before it stops any client unless 4 descriptors are free for each attachment, and 16 more. That margin also covers the resumes of the
next program. A client that gets no descriptors waits for them.

**Test.** `reload_near_the_descriptor_limit_keeps_all_connections`.
