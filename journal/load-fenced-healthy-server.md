# Load on the request threads fenced a healthy server

**Found by** an independent test of the core, by a model.

**Symptom.** 3,000 writers at a full write buffer cost the server its lease, and so all connections and unflushed writes.
Pipelined BLOCK_STATUS requests on one volume did the same, or delayed another volume's writes by 1.5 s.

**Cause.**

- Each reservation and release of the buffer visited all waiters under its mutex, and each new waiter could wake every volume.
- BLOCK_STATUS listed up to 65,536 recently written blocks in one step, under the volume's lock.
- Renewals ran on the request threads, and took the lock of every volume. Threads of lower priority take those locks too, and
  could open connections of the renewals' pool.

**Fix.**

- The buffer keeps its waiting volumes in priority order, and wakes them by volume. A volume's waiters are now served in order.
- BLOCK_STATUS visits at most 1,024 such blocks in a step, and then yields.
- Renewals have their own thread and connections. The request threads only prepare their content. If that takes more than
  100 ms, the renewal repeats the previous content and sets `is_overloaded`. An eviction of such a server first waits 10 s for a ping.
- Renewals stop while the request threads have not run for 10 s, so a hung server still loses its volumes.

Pings were not moved to that thread: they share the listener, and an answer from there would say nothing about requests.

**Tests.** `cost_of_an_admission_does_not_grow_with_the_waiter_count`, `query_of_data_ranges_yields_between_steps`, and the log's `renewal` test.

**Cost.** One thread, and a flag in the log state that may be lost. A server whose request threads hang, or that is cut off from its peers
while overloaded, is replaced about 10 s later than before. BLOCK_STATUS over many recent writes reads uncached map pages in several steps.
