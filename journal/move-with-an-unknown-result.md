# A move beside several drains failed with `internal`

**Found by** one failure of `planned_moves_and_restarts_lose_no_write` at `76d645f9`, in a run of all tests beside 20 busy cores.

**How it showed.** One server was stopping and another was draining. A move got "an earlier attempt of this request took effect on volume NAME, but its result was then deleted". Nothing had been deleted.

**Cause.** The first guess, a refusal by the target after the release, was wrong: that is routed again, and finds the recorded request. It takes two attempts, as after the stop of the server that received the first.
The store has the release that records the request, while the owner still waits for that response. The owner judges the second attempt by its own manifest, finds no other target, and refuses it.
`Creator::run_attempt` sees the request applied, tries once more, and reports the second refusal as an unknown result. That run's log does not prove this sequence, but it gives the same message. `a43bc3ed` has the same branch.

**Fix.** If the stored manifest records the move, a refusal becomes `unavailable`, and a retry gets the result. Making the owner wait for its running move would also work, but changes the timing of every concurrent move.

**Test.** `move_that_is_repeated_during_its_release_can_be_retried` gets `internal` without the fix. The fix costs no request.
