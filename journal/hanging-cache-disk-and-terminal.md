# A hanging cache disk, or an unread terminal, stopped a server

## How it showed
Independent tests of the core and of the environment, by models, stopped the device under the cache file, or the reader of the
server's terminal. All volumes stalled.

## Cause
- A cache read that had timed out kept its thread, until the blocking pool had none left for the DNS lookup of the store.
- A read from the page cache runs on a request thread, and waited there for the filesystem's journal to update the access time.
- The log writer polled its terminal first, but a terminal is writable with room for one byte.

## Fix
The cache file has at most 128 blocking calls, including cancelled ones, and uses `O_NOATIME`. The log opens its terminal again with
`O_NONBLOCK`, which leaves other processes' open file alone.

## Tests
`cancelled_calls_on_a_hanging_device_leave_threads_for_other_work`, `read_does_not_update_the_access_time` and
`serves_although_nobody_reads_its_terminal`.

## Cost
The cache's queue depth is 128 instead of 512. A full terminal can cut a line short. Nothing changes for a cache file that another
user owns, or a terminal that the process may not open.
