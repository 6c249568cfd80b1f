# Rolling upgrades and cluster-wide settings

## When to write a newer format

A server of format version 1 drops unknown fields at its next CAS, and refuses newer frames. So newer fields are safe
only in newer frames, and newer frames only without such servers. That release cannot be changed: it reads
`store/layout` once, when its process starts, and after a fence it rejoins by creating two objects with random keys.

| Option | Result |
|---|---|
| An operator's command activates the version | Rejected: the fixes that need the version would be off by default. |
| Activate when the member list has no older server | Rejected: a paused server leaves the list within seconds, and rejoins when it resumes. |
| Block the rejoin in the store | Impossible: no condition on another key applies to a create-only PUT. |
| Record every older server's address, and wait until it refuses connections or a newer server has it | Chosen. A host that vanished gives neither sign, so the wait ends after 15 minutes. |

A server that returns later still finds that it can read no record that a newer server has written since. One path
bypassed the frame's version: a move sends the manifest with its ETag to the target, which could have replaced it without
its newer fields. That field of the request now has a name that the older release ignores.

To learn a member's version, a field in the log state costs one GET for each member, and an older server drops it in a
takeover. A call says nothing about a server that does not answer. The length of the member object arrives with the
listing that every server makes anyway.

Segments, pages and log entries keep version 1, since their encoding is unchanged and a seal is compared byte for byte.

## Settings

One server with a shorter `snapshot_retention` took volumes from 41 snapshots to 3. `attachment_timeout` and
`revoked_credentials` are of the same kind: the least careful server decides. `lease_duration` and the index interval
are not, because each log state carries its own.

| Option | Result |
|---|---|
| Refuse a server whose options differ | Rejected: after a change, every unedited file would stop its server from restarting. |
| The first server's options win | Not enough: the first server to be upgraded may be the one with the short retention. |
| The latest server's options win | The original fault. |
| Options can only lengthen, and a command sets anything | Chosen. |

During an upgrade the longest retention is unknown until the last server has restarted, so upgraded servers expire
nothing by the cluster's schedule until 5 minutes after the activation.
