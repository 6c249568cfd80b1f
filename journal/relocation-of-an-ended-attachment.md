# An attach-only gateway repeated a relocation for ever

## How it showed
A lead of an independent test of the gateway, by a model: its attachment ends while it is cut off from its owner.

## Cause
Such a credential may move a volume only with the current attachment. Every server refused the move as unavailable, also the owner once it was reachable again.

## Fix
The owner answers that the attachment has ended.

## Test
`attach_only_grant_cannot_use_the_attachment_of_another_host` checks that answer, and fails without the fix.
