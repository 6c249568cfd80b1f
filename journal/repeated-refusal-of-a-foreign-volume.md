# A repeated request for another tenant's volume got a different error

**Found by** an independent test of the promises, by a model.

**How it showed.** A tenant's snapshot, resize or deletion of another tenant's volume got `not_found`, and its repetition with the same key `failed_precondition`. A missing name gets `not_found` twice.

**Cause.** That refusal is recorded only in the name's archive, whose check precedes that of the access, in the attempt and again in the recording of its refusal. The first fix missed the second place.

**Fix.** An archived refusal is reported only if the request has access to the volume. An archived success is still reported, since `not_found` would state that the request had no effect. It costs no request.

**Test.** `repeated_request_for_a_foreign_volume_gets_the_same_error`.
