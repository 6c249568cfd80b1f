# `host free` disconnected the devices of a running agent

**Found by** an independent test, by a model.

**How it showed.** An agent with its own `--state-dir` and `--record-dir` served a virtual machine's disk. `snapdisk host free --all`, with the default directories, listed the device as `dead`
and disconnected it.

**Cause.** The driver does not report whether a device's socket is open. For a device without a status, the inventory looked for a process with the arguments `attach` and the volume's name,
which an agent does not have.

**Fix.** A device that neither a status nor a state names counts as running while an agent with another state directory runs. Counting every agent would have been shorter, but the packaged agent
would then keep any such device from being freed, even by its own forced `DELETE`.

A second independent test found the same for a device with a status, which is unlocked during a resume. So the rule also overrides such a status, and then covers `attach` too.

**Cost.** Beside such an agent, a dead gateway's device can be freed only with that gateway's directories.

**Tests.** `host_free_spares_the_device_of_an_agent_with_other_directories` and `host_free_spares_a_resuming_device_whose_state_it_does_not_see`.
