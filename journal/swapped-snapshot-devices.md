# Resumed gateways of one snapshot swapped their devices

**Found by** an independent test of the clients, by a model.

**Symptom.** Two sandboxes mounted one snapshot without `--device`. After a kill, each gateway resumed the other's device, so the end of one sandbox failed the other's mount.

**Cause.** Their commands are equal, and a resume took the first dead state that matched.

**Fix.** If dead gateways have left several devices of one snapshot, `attach` asks for `--device`: `resume_of_one_of_several_devices_of_a_snapshot_needs_its_path`.

**Cost.** A new attachment of that snapshot needs the option too, until those are resumed or freed.

## One dead gateway
A new sandbox still resumed the device of a single dead gateway, and its detach failed the first sandbox's mount. A model that reviewed the known issues
pointed out that a refusal is safe both for a new sandbox and for a restarted one.

**Fix.** The state of a snapshot's device names its mount namespace, by the id and start time of the oldest process in it ([later, of several](resume-refused-in-own-sandbox.md)): the kernel reuses a namespace's
own number. In any other namespace, `attach` asks for `--device`. Requiring that option everywhere would have ended the documented resume by the same command.

**Tests.** `new_sandbox_leaves_the_snapshot_device_of_a_killed_gateway` fails without the fix. `snapshot_device_is_resumed_in_its_own_sandbox` covers the resume.

**Cost.** A restarted container needs `--device` to resume a snapshot, and so do new ones until that device is resumed or freed. The packaged unit always passes it.

**Limits.** An equal command in the same mount namespace is a resume, whoever runs it. So is any that finds the state of an earlier release.
