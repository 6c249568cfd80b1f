# A move beside several drains failed with `internal`

**Found by** one failure of `planned_moves_and_restarts_lose_no_write` at `76d645f9`, in a run of all tests beside 20 busy cores. The run before it had passed with the same code.

**How it showed.** One server was stopping and another was draining. A move got "an earlier attempt of this request took effect on volume NAME, but its result was then deleted". Nothing had been deleted, and the test had seen no wrong data.

**Probable cause**, by reading. The release recorded the request, and then a refusal followed, as from a target that had begun to drain. `Creator::run_attempt` found the request applied and tried again. It reports a second refusal as an unknown result,
which suits an edit but not a move, whose record precedes its end. `a43bc3ed` has the same branch.

**State.** Open. It was not reproduced, has no expected-failure test, and can fail that test again. A fix to try: once a move is recorded, report a refusal as `unavailable`.
