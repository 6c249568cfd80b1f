# A reload served a device that had an I/O scheduler

**Found by** an independent review of the manual, by a model, and reproduced in a guest.

**How it showed.** If a device had got a scheduler and `/sys` was read-only, a reload only logged a warning. With a scheduler, Linux 6.12 can [complete a read with another request's data](signal-misdirected-a-reply.md).

**Cause.** A reload ignored every error of that step, in order to keep the mount.

**Options.** Refusing the reload leaves the old program serving with the same scheduler. Mounting a private, writable sysfs would override a restriction that the container's operator has chosen.

**Fix.** The new program stops as a refused resume does: it keeps the attachment and its writes, and the device's requests wait. It does so only if the device really has a scheduler, and not if the
child process that checks it cannot start. `snapdisk reload` reports the exit at once, where it would have waited for 60 s.

An agent keeps running when one attachment stops, so its `snapdisk reload` still exited with 0. It now answers that command once its inherited attachments have resumed, or after 3 s, and names those that
have failed (`reload_fails_if_an_attachment_cannot_disable_its_scheduler`).

**Cost.** Such a mount stalls until the gateway is started with a writable `/sys`, or the host has set `none`.

**Limit.** A scheduler that an operator selects while the gateway runs stays until the next reload or resume.

**Test.** `reload_that_cannot_disable_the_scheduler_stops_serving_and_loses_no_write`.
