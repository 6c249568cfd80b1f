# The source's host disturbed a live migration

**Found by** an independent test, by a model, which saw each case once.

| Case | Cause | Fix | Test |
|---|---|---|---|
| The source's host rebooted, attached with `--host-id`, and so failed the connected incoming gateway. | Only the expiry spared a guest that had migrated and not yet written. | The replacement of a dead attachment has the same exception. That attach exits with 75. | `rebooted_source_does_not_replace_an_attachment_that_has_an_incoming_gateway` |
| While the source's agent was down, an incoming attach on the same host resumed the source's device. | A command without `--device` matched any dead device of the volume. | The state names its agent. An incoming command without `--device` resumes only the state of its own agent, or of none. | `incoming_gateway_does_not_resume_the_device_of_a_stopped_agent` |

**Limit.** Between two `attach` commands, a dead source's device still looks like that of an incoming gateway after its handover. Pass `--device` there.
`incoming_gateway_does_not_resume_the_device_of_a_dead_source` is expected to fail.
