# Failing idle releases stalled `gc` and `check` of a damaged volume

**Found by** seed 109171 of a development build: `gc` of one volume took 40 s, and its reads and `check` 227 s.

**Cause.** The idle volume had lost a page. With the seed's short `idle_release_timeout`, its owner began a release every 102 ms.
Each failed after it had uploaded five segments, and a listing with pages of three keys hardly gained on those.

The first guess was that the releases starve new connections. In a directed test, 150 connections each took under 2 s.

**Fix.** A release that fails on an object is repeated after about 5 s at the earliest. The default timeout already gave 30 s.

**Test.** `failing_idle_releases_do_not_keep_uploading_segments` counted 6,016 new objects in a minute without the fix.

**Cost.** With a timeout below 20 s, that volume is released up to 5 s later.
