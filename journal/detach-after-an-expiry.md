# `detach --force` did not end an expired attachment, and a reload revived it

**Found by** an independent test, by a model. An agent's attachment failed at its stall timeout, and expired. `snapdisk detach --force` printed "not attached" and succeeded, and a plain client read the volume.
A reload of the agent then took the volume without a `PUT`, closed that client, and changed the content.

**Causes.** A detach that names an [expired attachment](resume-after-an-expiry.md) ends it, but no response had that identifier, so the command sent no detach. And the agent did not save that an attachment had failed,
so its next program resumed it like a running one.

**Fix.** A volume's description has `expired_attachment_id`, which is a digest without write access, and the command detaches it. A detach without an identifier was rejected: its repetition could end a later attachment.

The agent saves the error in the attachment's registration, a restart restores it, and a `PUT` removes it. One case is not saved: a resume that fails before the stall timeout, as at a limit on threads or with a wrong
option. Its device still waits, and restarting the agent is the operator's remedy.

**Cost.** A field of the HTTP API. A restart no longer saves the retained writes of a failed attachment, which need its `PUT`. An agent of format version 4 saves no failure, so the upgrade's reload still resumes
its failed attachments, unless a detach has ended them (`failed_attachment_of_an_agent_of_format_4_is_not_resumed` is expected to fail).

**Tests.** `detach_after_the_expiry_prevents_a_resume` and `only_a_put_resumes_a_failed_attachment`.
