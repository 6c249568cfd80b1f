# Resumed gateways of one snapshot swapped their devices

**Found by** an independent test of the clients, by a model.

**Symptom.** Two sandboxes mounted one snapshot without `--device`. After a kill, each gateway resumed the other's device, so the end of one sandbox failed the other's mount.

**Cause.** Their commands are equal, and a resume took the first dead state that matched.

**Fix.** If dead gateways have left several devices of one snapshot, `attach` asks for `--device`: `resume_of_one_of_several_devices_of_a_snapshot_needs_its_path`.

**Cost.** A new attachment of that snapshot needs the option too, until those are resumed or freed.

**Still open:** with one dead gateway, a new sandbox's command cannot be told from its resume: `new_sandbox_leaves_the_snapshot_device_of_a_killed_gateway`.
A refusal would break the documented resume.
