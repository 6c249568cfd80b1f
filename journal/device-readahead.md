# The readahead of a kernel device

The kernel gives an NBD device a readahead of 128 KiB. A process that reads a file sequentially then has one or two requests in flight,
so its throughput is 128 KiB for each round trip, whatever the server can deliver.

`attach` writes 2 MiB to `read_ahead_kb`, but only if it finds the kernel's default, so a udev rule of the administrator wins. The write
runs in the child process that scans the partitions, because a write to a queue attribute can wait for the device's requests.

A larger value has a cost: the kernel also reads that much around each page fault of a mapped file, such as a program.

On ext4 through `nbdfuse`, a file of 128 MiB took 0.8 s with 128 KiB, and 0.28 s with 2 MiB in one run. Program starts, git and grep showed
no clear difference. A sweep up to 8 MiB on a loaded machine was too noisy to use, so 2 MiB is not shown to be the best value.
