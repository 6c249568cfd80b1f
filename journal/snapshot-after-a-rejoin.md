# A snapshot lacked a write after its server rejoined

**Found by** the simulator, in two seeds. No release has the bug.

## How it showed
A snapshot and a live fork succeeded without an unflushed write that was acknowledged before the request. The owner had
been fenced during the request, and had acquired the volume again as a new incarnation.

## Cause
The fix for [delayed requests](delayed-snapshot-requests.md) skipped the age check of the last loss if the owner was another
incarnation of the request's recipient. It assumed an earlier one. After a slow first manifest read, it can be a later one.

## Fix
The loss in the first manifest is always checked. A restarted owner is still exempt from the loss that its own takeover records.

## Test
`owner_that_rejoins_before_its_first_manifest_read_refuses_the_request`.

## Cost
A restarted owner refuses a request that may precede the volume's previous loss, as any other server does.
