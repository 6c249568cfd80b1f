# A prefix grant covered another volume's import

**Found by** an independent test of the interfaces, by a model.

**How it showed.** A credential for `acme.*` read and changed the data of an import of `acme`.

**Cause.** The prefix was compared with the temporary name, `acme.snapdisk-incomplete-import`. Likewise, a grant for a name of
exactly 101 characters covered the imports of all longer names with that prefix, since temporary names are truncated.

**Fix.** Patterns are compared with the name of the imported volume. A name that may be truncated matches only prefixes.

**Test.** `covers_an_import_only_if_it_covers_its_volume`.

**Cost.** Importing a name of 101 characters needs a prefix grant, as longer ones already did.
