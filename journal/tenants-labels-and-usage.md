# Tenants' credentials, indexes and usage

**Problem.** Finding a customer's volumes read every manifest, a bill took one call for each volume, I/O was only sampled for a second, and a credential
could be limited only by the prefix of a name.

## Where the tenant is checked

| Option | Result |
|---|---|
| A set of names for each tenant | Every command, export name and key would need the tenant. Not built. |
| Read the manifest before the handler runs | Two more round trips, and a race: the name can pass to another tenant before the handler resolves it again. Not built. |
| Check in the catalog's resolution of names | **Chosen.** The check sees the manifest that the request then uses, and costs no request. |

The scope is a task-local value, since a parameter would have to pass through every operation, and a forgotten one would permit the call. Three things make the
default a refusal: a tenant's grant permits nothing by name outside a scope, the API has a list of the routes that it may call, and a test sends every
route of the OpenAPI document for a foreign and a missing volume, and compares the responses. The previous release ignores unknown fields of a token, so a tenant's grant has an
empty list of volumes.

Four paths did not resolve a name as the others do, and each needed its own check: `reset-export` changes a record of the name without reading a manifest, the list of holds
covers the name's deleted volumes, the forced deletion of a damaged volume cannot know the tenant, and a refusal is recorded in the manifest that has the name, which would have let
one tenant write to another's manifest.

A template is a pattern in the credential, and matches only volumes without a tenant. A pattern alone would let one tenant create `base-v4` for the others to fork.

## Indexes

An entry is an empty object that precedes the manifest's commit, and the manifest decides, as in the index of names. A label can be removed and set again, and a late DELETE
of its first entry would then hide the volume. So the key has the identifier of the request that set it. A marker under the volume's prefix lets GC find the entry of a change
that crashed. Committing the manifest first needs no marker, but omits the volume after a crash.

Several conditions list their indexes at once, and intersect the pages. The cursor skips to the next entry of the sparsest index.
In virtual time, with 8 servers and a store latency of 50 ms, a page of 1,000 volumes of a tenant or a label takes 150 ms. The test has 20,000 other index entries, which that list never requests.

## Usage

The counts of I/O are a field of the manifest, which each checkpoint and release replaces anyway. A record for each server would need further PUTs, and a sum over
all past servers. A volume that is only read has no checkpoint, so a tenant's gets one commit in 5 minutes; without it, a crash could omit months of reads.
A deleted volume's counts join its tenant's record in the CAS that settles the deletion, so they are added exactly once.
350 commits in about 6 minutes took 1,513 PUTs on a tenant's volume, and 1,512 on another.

Stored bytes are those of `volume show`, measured on demand. Keeping them in the manifest would save a LIST for each volume, but GC deletes segments without a commit.
For a template and three forks with 12 MiB of data, their sum is within 0.07% of the bucket's size, also after the deletion of a fork's source and of the template.

**Limits.** The label entries of a volume whose manifest was discarded as damaged remain, and cost a list two GETs each. So does an entry whose PUT arrives after
its creation was abandoned and collected, if the creator has crashed too.
