# A restarted owner could not prove its exit without a peer set

**Found by** the simulator, in about one seed of 1,000 to 3,000. A server acquired a volume and marked its manifest, and crashed before it had
stored its first peer set. The store then damaged its log state. The server restarted, but its volumes waited for `declare-lost`.

**Cause.** A rebuilt state without `logs/LOG/peer-set` cannot tell a set that was never stored from a lost one, so the takeover must fence the
owner itself. A restarted server proves the exit of its predecessor from that process's description, which only the peer set held.

**Fix.** Each incarnation stores the description in `logs/LOG/owner-process`, concurrently with its member entry, and so before it acquires
a volume. The rule of the takeover is unchanged: `models/peer-confirmations.pml` already counts the owner's exit as the fence of any set. The same
record lets a restart end the wait after the damage of both the state and the set's record.

| Rejected | Reason |
|---|---|
| A missing record means that there was no set | The store may have lost both objects while a paused owner and its peers still confirm replies. |
| An empty first version of `peer-set` | It would need no fence at all, but its late duplicate can replace a lost record that named peers. |
| No mark before the first set is stored | Each volume that is acquired at a server's start would need a second CAS, and the store would confirm its reads until then. |
| The description in the member entry | The length of that object encodes the supported format version. |

**Tests.** `restarted_owner_needs_no_declaration_after_the_loss_of_its_state_before_its_first_set` and
`paused_owner_without_a_record_of_its_set_blocks_the_recovery_until_it_is_restarted`.

**Cost.** One concurrent PUT at the start of an incarnation, and one small object that stays. An owner that never restarts still needs `declare-lost` in this case.
