# A server whose renewals hung never learned of its takeover

**Found by** the simulator, which then released the held PUTs after 15 s. Without that release, 8 of 400 seeds timed out: a call to
the replaced server waited for its lease for ever.

**Cause.** A server without a lease learned of a takeover only from the answer to a PUT, although its GETs worked.

**Fix.** A server that lacks its lease at two checks, 5 s apart, reads its log state, and fences itself if that is no longer open.

A read with each repeated renewal was tried first. It came while the lease was still valid, and so ended the simulator's rounds on a
replaced owner that does not know it.

**Test.** The simulator again holds those PUTs without a limit. The mutation is `late-renewal-reads-no-state`.

**Cost.** One GET every 5 s without a lease.
