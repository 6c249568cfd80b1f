# A delayed scheduled snapshot had writes from after its date

**Found by** an independent test of the promises, by a model.

**How it showed.** After a store outage of 60 s, `auto-TIME` of a `replicated` volume had writes from 57 s after that time. A restore to "before" an incident could so return later data.

**Cause.** The snapshot got the time at which its sender had planned it, and the content of its commit.

| Option | Verdict |
|---|---|
| Replace the edit's time by the owner's | The expiry would use a reading that no check for a jump of the clock has seen. |
| Add the time for which the owner has held the edit | It misses the sender's retries across a failover. |
| The owner's time at the commit | The first fix. Another independent test, by a model, made segment PUTs fail for 30 s: the snapshot then lacked the writes of the 20 s before its date. |
| **The owner dates the snapshot by the start of its checkpoint if that is later, and the expiry keeps the sender's** | Chosen. The snapshot must be due at both times, or a sender with a slower clock would add one in each attempt. |

A lag of up to 2 s keeps the sender's time. Without that, an ordinary commit that crossed a second postponed an expiry by one run, and `owned_and_ownerless_volumes_get_scheduled_snapshots_that_expire` failed.
An ownerless volume first kept the sender's time, since it gets no writes. That was wrong: a third test showed an edit that waited behind an idle release, and a snapshot with a write from 24 s after its date.
The content of an ownerless manifest is current until its commit, so the same rule now uses the time of that attempt.

**Tests.** `snapshot_that_an_outage_delays_is_not_dated_before_its_writes`, `snapshot_whose_upload_is_delayed_is_not_dated_after_its_writes` and `delayed_snapshot_of_a_released_volume_is_not_dated_before_its_writes`. The fix costs no request.
