# `declare-lost` gave up intact replicas

**Found by** an independent test of recovery, by a model, in two ways:

- Two running peers with slow disks [timed out in every seal](slow-seals.md), so `status` named them. Declaring them lost
  discarded 1,200 FUA writes that both had.
- Two members of a set had one name. Declaring the destroyed one lost covered the other, which returned 10 s later with
  the only copy of 50 FUA writes.

**Cause.** A declaration was only a name, compared with the names that the last attempt had waited for. Nothing made names
unique.

**Fix.**

- A server that answers is declared lost only if it has no replica directory, or if a seal shows that its copy is absent
  or damaged. Refusing every running server was rejected: after a bucket restore, or with three new disks, all members
  run and none has the replica.
- A server refuses to start if a member with its name and another address renews its lease. A ping was rejected, since in
  a cloned bucket the original's server answers too.
- Two servers that start at once pass that check, so a set never has one name twice.
- A name that denotes several awaited servers is refused, and `NAME@ADDRESS` selects one. That covers sets of earlier
  releases, and different sets.

**Tests.** `running_server_is_declared_lost_only_if_it_shows_that_it_has_no_replica`,
`name_of_a_running_server_is_refused_but_not_that_of_a_crashed_one`,
`servers_that_start_at_once_with_one_name_share_no_replica_set` and
`declaration_covers_only_one_of_two_members_with_the_same_name`.

**Cost.** A start takes one more LIST, and up to one lease longer if the server has crashed and changed its address. A
server with a failing disk must be stopped before it is declared lost. `lost_servers` can hold `NAME@ADDRESS`, which an
earlier release matches with no member, so it keeps waiting.
