# A forward step of the store's clock closes plain connections

**Found by** an independent test of clients' histories, by a model.

**Symptom.** The store's clock was set forward by 3 s. A client that rewrote a block through two connections lost one of them within two writes. No data was lost.

**Cause.** The step gives the same dates as a [stop of the server's clock](stopped-owner-clock.md).

**Open.** Peers' clocks cannot disprove a stop, since one hypervisor can pause all of them, and only the dates show that. So this would trade a closed connection for lost data.
`connections_survive_a_forward_step_of_the_stores_clock` is expected to fail.
