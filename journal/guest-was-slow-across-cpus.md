# Two kernel tests timed out on a loaded machine

## How it showed
In one run of the whole suite, a script of `outages_within_the_stall_timeout_cause_no_error` and one of
`writeback_completes_under_memory_pressure` did not end within 120 s.

## Cause
Nothing hung. The servers' logs show that the eight attaches of the first test were still completing, after 100 s, and every other test with a guest
was slow in that run too. Each system call and page fault of User-mode Linux switches between two host processes. The host put them on
different CPUs, and on a virtual machine a wake of another CPU is slow and varies with the hypervisor's load.

## Fix
The harness binds each guest to one CPU, chosen by the test's slot in nextest. No limit changed.

| Guests on 4 CPUs of a loaded host | 30 `exec`s | 16 MiB through two pipes | `snapdisk --version` |
|---|---|---|---|
| One, unbound (2 runs) | 3.6 s | 4.7 to 5.4 s | 0.6 s |
| One, bound | 0.6 to 0.7 s | 0.8 to 0.9 s | 0.1 s |
| Four, unbound | 1.6 to 1.8 s | 1.3 to 3.2 s | 0.6 to 1.7 s |
| Four, bound | 0.7 to 1.0 s | 0.8 to 1.1 s | 0.1 s |

## Cost
A guest cannot leave a CPU that another pinned process uses.
