# An attach-only credential could use another host's attachment

## How it showed
In an independent test of the interfaces, by a model, a host that was refused `detach` and `attach --force` read the attachment's
identifier with `volume show`. It opened a gateway link with it, replaced a saved block, and ended the attachment.

## Cause
The identifier is the only proof that a link, or a replacement after a reboot, belongs to an attachment. Every reader could see it.
Reading the code also showed that `Relocate` moved a volume for any identifier.

## Fix
Without write access, the API returns a keyed digest instead of the identifier. `Relocate` needs the current attachment.

Binding the attachment to its credential's name was rejected: a gateway continues under another name after a revocation, and one
that a renewal had renamed would lose its unflushed writes at the next failover.

## Tests
`attach_only_grant_cannot_use_the_attachment_of_another_host`.

## Cost
The `id` that a reader gets is not valid for `detach`. One manifest read for each `Relocate`. An identifier that was read from an
earlier release stays usable until its attachment ends. It is also in the servers' logs, and follows from the socket's export name.
