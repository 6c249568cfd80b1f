# A client's DISC made a counter underflow

**Found by** an independent test of the clients, by a model.

**Symptom.** After a resume and a reload, the DISC of a client of the default name made a debug build panic.

**Cause.** A resumed gateway does not own its export record, so its reload passes the connections on without their count.

**Fix.** The count saturates at zero. Without that record, it decides nothing.

**Test.** `default_name_client_disconnects_after_a_resume_and_a_reload`.
