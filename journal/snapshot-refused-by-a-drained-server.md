# A drained server gave a final refusal during an upgrade

**Found by** the fault test's rolling upgrades, after drained servers had stopped acquiring volumes. A snapshot failed with
`failed_precondition` although the volume's token was unchanged.

**Cause.** The call needs an upgraded owner, and the only upgraded server had just been drained. Its error had a code that
[counts as final](../docs/api.md#retries), although the request succeeds as soon as that server has restarted.

**Fix.** The code is `unavailable`, so clients retry. There is no other cost.

**Test.** `rolling_upgrade_from_the_first_release` and `rolling_upgrade_from_the_previous_release`, which both failed.
