# The retry of a quota refusal got another error

**Found by** an independent test, by a model.

**How it showed.** A creation or a fork over its tenant's quota got `limit_exceeded`. Its repetition with the same key got `failed_precondition`, although the cause persisted.

**Cause.** The recorded refusal is checked before the draft exists, and the quota only afterwards.

**Fix.** A refused request now evaluates the quota without reserving any, and returns that error first. Storing the error with the refusal would have changed the format.

**Test.** `repeated_creation_gets_its_quota_refusal_while_the_cause_persists`.
