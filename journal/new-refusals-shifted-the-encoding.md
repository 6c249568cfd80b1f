# New refusals shifted the encoding of the old ones

**Found by** CI, before any release: `gateway_of_the_previous_release_cannot_write_to_a_single_writer_volume` failed with a deserialization error.

**Cause.** The [handover's fixes](abandoned-write-of-an-incoming-gateway.md) inserted two variants in the middle of `Refusal`. A call encodes it by name, but a link encodes it
by index. So a released gateway could not decode `Unavailable` or `Rejected` on its link, and reconnected until its stall timeout.

**Fix.** The new variants are last. `refusals_keep_the_indexes_of_earlier_releases` pins the released ones.
