# An ordinary `PUT` joined an incoming attachment

**Found by** an independent test, by a model.

**How it showed.** A cancelled migration had left an incoming attachment in an agent. A `PUT` without `incoming` returned it, although another host had the volume, and the new client's first write
took that host's disk. With `force`, the `PUT` succeeded and ended nothing.

**Cause.** Two requests counted as the same whatever their `force` and `incoming`. That is right only once the attachment has the volume.

**Fix.** Until its handover, an incoming attachment matches only an incoming request. A request with other flags than an attachment that is starting waits for that start, and is then judged by its result.

**Test.** `put_without_incoming_joins_an_incoming_attachment_only_after_its_handover`.
