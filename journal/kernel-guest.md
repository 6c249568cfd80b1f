# The kernel tests' guest

The tests need a real NBD driver on hosts that have none. User-mode Linux boots in 2.1 s, and needs no hardware
virtualization. It has one CPU, so the test that needs several uses QEMU's emulation, in which it takes 26 s. Both
kernels are Debian's 6.1.

A gateway in the guest dials the addresses that servers advertise, which are on 127.0.0.1. Binding the test cluster to
the tap address would have needed a second kind of cluster, and a proxy would have hidden connection resets. Instead
the guest has no loopback address and routes 127.0.0.1 to the host (`route_localnet` on both sides).

A network namespace belongs to a thread, so `Guest::boot` moves only its own test, whose child processes inherit it.
Every guest has the same addresses and reaches nothing else. The kernel runs in a PID namespace, so that its many
host processes end with the test.
