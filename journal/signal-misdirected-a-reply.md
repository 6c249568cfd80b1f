# A signal to a writer gave another process wrong data

**Found by** an independent test of the gateway, by a model.

**How it showed.** On Linux 6.12, with no fault, a read succeeded with NBD reply headers as its data: in 6 of 8 trials while writers handled SIGALRM, and in 4 of 14
while they were killed. It showed in none of 22 on Linux 6.1.

**Cause,** inferred from the kernel's log and the controls. The driver requeues a request whose transmission a signal interrupts. Under `mq-deadline` it can get
another tag, although its header has been sent. The reply has the old tag. Usually the driver then closes its socket, which had been taken for a harmless stall. If the
tag's new request has the same cookie, the reply completes that one.

**Fix.** Without an I/O scheduler a request keeps its tag, so a gateway selects `none` at each connect, resume and reload. That waits for the device's requests, and
so runs in a child process. If it fails, a new attachment is refused. A resume or reload only warns, since a refusal would fail its mount.

**Tests.** `signals_to_writers_misdirect_no_reply_on_linux_6_12` read wrong data without the fix. Two more in `attach/io_scheduler.rs` cover a resume, a reload and a read-only `/sys`.

**Cost.** One child process for each start. I/O priorities have no effect on the device, and the kernel merges fewer requests; that was not timed. A container with a
read-only `/sys` needs the setting on its host.

**Open.** A device of `nbd-client` keeps its scheduler. A server gets a valid request either way, so it cannot prevent the error
(`signals_to_writers_misdirect_no_reply_with_nbd_client`, expected to fail). That test showed nothing in 120 s until it had a small send buffer.
It then failed once in 14 runs, since it waited for three messages of the driver and got a fourth, "Wrong magic". That is the variant which returns wrong data: the driver reads a payload after a write's reply, and
loses the start of the next header. Both tests now count that message.

**Later changes.** The package has a udev rule that selects `none` for every NBD device, which covers `nbd-client`. The rule writes only if the device has
a scheduler, since the write waits for the device's requests. The assumption that a refused resume fails the mount was wrong: the requests keep waiting for
the next resume. The write cannot precede the reconnect, because it would wait for those requests, so the resume first only opens the setting for writing
(`resume_that_cannot_disable_the_scheduler_is_refused_and_loses_no_write`). A reload [follows the same rule](reload-served-with-a-scheduler.md).

One of its boots ended with `Oops: int3` while the kernel patched its own code, so QEMU now runs the guest's CPUs on one thread.
