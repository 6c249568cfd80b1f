# A change of a queue attribute deadlocked an incoming gateway

**Found by** reading the kernel's source, by a model. No release has it.

**How it showed.** A write to `queue/nr_requests` of an incoming device, while a read was in flight, never returned. Nor did that read, or any later request.

**Cause.** Such a change holds the lock of all queue attributes while it waits for the device's requests. The gateway read `nr_requests` every 50 ms on the thread that serves them.
The gateway's own change of the scheduler takes the same lock, beside the reads of udev.

**Fix.** A blocking thread takes the sample. A late sample only leaves an earlier time without a write.

**Cost.** One such thread until the handover.

**Test.** `change_of_a_queue_attribute_does_not_deadlock_an_incoming_gateway`.
