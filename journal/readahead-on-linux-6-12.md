# The readahead stayed low on Linux 6.12

**Found by** an independent test, by a model.

**How it showed.** A device on Linux 6.12 kept a readahead of 256 KiB, and not the [intended 2 MiB](device-readahead.md).

**Cause.** The gateway replaces only the kernel's default, which it took for 128 KiB. That kernel's driver sets an optimal request size of 128 KiB, and the default is twice that.

**Fix.** Twice the device's `optimal_io_size` counts as a default too.

**Test.** `attach_raises_the_default_readahead_of_linux_6_12`.
