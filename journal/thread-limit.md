# A server aborted at its limit on threads

## How it showed
An independent test of recovery, by a model, lowered `RLIMIT_NPROC` of an idle server, as a full `TasksMax` does. The server aborted
in its next write to the disk cache, or at its first checkpoint.

## Cause
The background and auxiliary pools started at their first use. And tokio panics if a blocking task finds no thread and cannot
create one, while it ends such threads after 10 idle seconds. The replica file and DNS lookups use them too.

## Fix
A server starts its pools first, and keeps a blocking thread alive in each with an empty task every 2 s. At the limit, tasks then queue.

## Tests
`disk_writes_succeed_at_the_thread_limit`.

## Cost
A few idle threads. They can still end during a pause of the process of over 10 s.
