# One wiped member closed a rebuilt log without its tail

**Found by** an independent test of the replicated class, by a model, from a caveat in this journal. All three members
lost power, and the replicated log's state was corrupted. The member with a new disk started first. The log closed at
once, and all 50 FUA writes were lost, although two intact disks followed 15 s later.

**Cause.** Members discard their replicas when a log closes, and a rebuilt state does not say whether it had. So one
member without a replica counted as proof of an earlier close, and the others were not awaited.

**Fix.** A rebuilt log waits for its members like any other, unless `logs/LOG/complete-tail` exists. A takeover creates
that marker after the upload of a tail, concurrently with the CAS to `Closed`.

The existing objects prove nothing: the seal is created while the members are still being asked, and a failed attempt
leaves a part of a tail. Without any marker, the loss of a closed state would need `declare-lost` for all three members.

**Tests.** `wiped_member_of_a_rebuilt_log_does_not_prove_an_earlier_close` and
`rebuilt_log_with_a_complete_tail_needs_no_member`.

**Cost.** A new key in format version 3: one PUT for each takeover, and 16 bytes that stay. If the state of a log that
was closed before that version is damaged, its volumes can wait for `declare-lost`, which then loses nothing.
