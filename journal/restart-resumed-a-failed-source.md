# A restart of the agent resumed the state of a failed source

**Found by** an independent test of the clients, by a model.

**How it showed.** An `attach` command with a kernel device failed at its stall timeout, and an agent on the same host took the volume over with `incoming`. After the agent's restart, 5 of 8 such attachments had disappeared,
and their devices were disconnected.

**Cause.** A failed gateway removes the device from its state, so that state matches a command for any device. That lets a new command save its writes. But a restart matched it too, took its handover for the end of its own attachment,
and freed its own device. By reading, a forced `DELETE` also discarded such a state with its retained writes, and a repeated `attach --incoming --device` resumed the source instead of itself.

| Option | Verdict |
|---|---|
| Continue with the next state after a clean end | Not built. Before the handover the source's state has not ended, and the restart would resume it. |
| Resume only the states that name the agent | Not built. The previous release names no agent, so a restart with this release would fail its attachments. |
| **Ignore another program's state that has no device, and begin with the state that has the requested device** | Chosen. |

**Fix.** A restart and a `DELETE` ignore a state that has neither a device nor a socket, and that another program has saved. A command that names a device first tries the state that has it connected.

**Cost.** One field of the state, which distinguishes an `attach` command from an agent of the previous release. For a state of that release only the order applies, so a forced `DELETE` still discards it.

**Tests.** `restart_does_not_resume_the_state_of_a_failed_source`, `ended_attachment_neither_resumes_nor_frees_the_state_of_its_failed_successor` and `incoming_gateway_resumes_its_device_beside_a_failed_source`.
