# A device was served without protection from memory reclaim

## How it showed
A review of the code, by a model. The deadlock itself has not been reproduced.

## Cause
Without `CAP_SYS_RESOURCE` or the right to lock its memory, a gateway only warned.

## Fix
It refuses a new attachment. A resume or reload still warns, since a refusal would fail a mounted filesystem.

## Test
`missing_privilege_and_driver_are_explained`.

## Cost
A container with only `CAP_SYS_ADMIN` needs further capabilities, or `--socket`.
