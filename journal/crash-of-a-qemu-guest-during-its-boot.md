# A QEMU guest crashed during its boot

**Found by** one run of all tests, on a machine with three times as many runnable processes as cores.

**How it showed.** `resize_waits_for_a_request_that_has_just_stalled_on_linux_6_12` failed with "the guest kernel exited while booting". Linux 6.12 had jumped to address 0 in `extract_entropy`, below
`fscrypt_init`, before it started any program.

**Cause.** Not established. The saved flags were `81a49402`, which no instruction can produce, nearly equal to a register, and with the direction flag set. A `rep stos` that runs backwards would explain the cleared return address.
That points to the emulation of the flags in QEMU 7.2, and excludes snapdisk, which was not running.

**State.** Seen once, and not reproduced. The boot is not retried, so it can fail a run again.
