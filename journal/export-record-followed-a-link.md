# A gateway followed a symbolic link at `PATH.export`

**Found by** an independent test, by a model.

**How it showed.** A socket's directory is often shared with a less privileged hypervisor. With a dangling link at `PATH.export`, an agent that ran as root created the link's target.
A FIFO there blocked the attachment's thread, and a link to an endless file was read without a bound.

**Cause.** The record was read and written by its path.

**Fix.** It is opened without following a link and without blocking, must be a regular file of at most 4 KiB, and is created exclusively. Anything else refuses the attach.
The socket itself was already safe: `bind` follows no link, and a stale one is removed only if it is a socket.

A `socket` with a NUL byte bound the path before that byte, and left its file behind. It is now refused first.

**Tests.** `export_record_must_be_a_small_regular_file` and `invalid_requests_have_typed_errors_and_leave_no_attachment`.
