# The readahead of a kernel device

The kernel gives an NBD device a readahead of 128 KiB. A process that reads a file sequentially then has one or two requests in flight,
so its throughput is 128 KiB for each round trip, whatever the server can deliver.

`attach` writes 2 MiB to `read_ahead_kb`, but only if it finds the kernel's default, so a udev rule of the administrator wins. The write
runs in the child process that scans the partitions, because a write to a queue attribute can wait for the device's requests.

A larger value has a cost: the kernel also reads that much around each page fault of a mapped file, such as a program.
