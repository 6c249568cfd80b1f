# A resume could not find its owner in a store outage

**Found by** an independent test, by a model.

**How it showed.** With 24 servers and no store, 9 of 60 killed gateways of `replicated` volumes had not resumed after 90 s, although their owners served. The others took up to 40 s.

**Cause.** In an outage only the owner can answer a search for it. The saved state had samples of the servers, which need not include the owner, and each other server kept a call for 10 s.
A running gateway had [the same bug](gateway-missed-its-owner-in-an-outage.md).

**Fix.** The state has the server of the last link. A resume asks it first, and keeps asking it beside the search.

**Cost.** The state is rewritten after each change of the owner, within 2 s. A gateway that is killed before that, or a state of the previous release, still has to search.

**Test.** `gateway_is_resumed_in_an_outage_although_its_servers_omit_the_owner`.
