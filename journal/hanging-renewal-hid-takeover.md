# A server whose renewals hung never learned of its takeover

**Found by** the simulator, which then released the held PUTs after 15 s. Without that release, 8 of 400 seeds timed out: a call to
the replaced server waited for its lease for ever.

**Cause.** A server without a lease learned of a takeover only from the answer to a PUT, although its GETs worked.

**Fix.** Each repetition of a renewal also reads the log state, and the server fences itself if that is no longer open.

**Test.** The simulator again holds those PUTs without a limit. The mutation is `late-renewal-reads-no-state`.

**Cost.** One GET for each repeated renewal.
