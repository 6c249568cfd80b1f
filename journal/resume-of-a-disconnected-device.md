# `attach` after `nbd-client -d` failed with a bare EINVAL

**Found by** an independent test of the clients, by a model.

**Symptom.** A gateway was killed, and its mounted device disconnected. `attach` printed "NBD_CMD_RECONFIGURE failed: Invalid argument".
Thirty attaches right after the disconnect of a running gateway's unused device all succeeded, on Linux 6.1.

**Cause.** A disconnected device keeps its backend identifier until its last close, so `attach` tried to resume it, which the driver refuses.

**Fix.** The error names the cause, and says to unmount and repeat. That repetition resumes the attachment, with its retained writes. There is no cost.

**Test.** `resume_of_a_disconnected_device_names_the_cause`.
