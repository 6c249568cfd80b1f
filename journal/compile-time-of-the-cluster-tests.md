# The cluster tests took 12 to 20 minutes to compile

**Problem.** One compiler thread spent that long on `server/tests/cluster` before any code generation. Every change of a lower crate waited for it, and so did Clippy.

**Wrong guess.** The crate's size, 30,000 lines, was blamed, and a split into several test programs was planned. Its modules share too many functions for that to be simple.

**Cause.** `perf` showed the selection of auto traits, below the borrow checker. `Node::call` required a `Send` future, so each of its 369 call sites made the compiler traverse the server's futures again.

**Decision.** The simulation has one thread, so `call` boxes the future and wraps it in `SendWrapper`, which checks the thread at run time. The product's own call sites still prove `Send`.
That thread now takes 92 s, in one run on a busy machine.
