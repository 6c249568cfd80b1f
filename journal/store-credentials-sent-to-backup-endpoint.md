# The store's credentials went to any backup endpoint

**Found by** an independent test, by a model, which saw the store's access key identifier and session token arrive in clear text after `backup list --endpoint http://...`. Reading the code showed that
`SNAPDISK_BACKUP_AWS_REGION` was ignored, but counted as a credential and so turned the store's off.

**Cause.** Without credentials of its own, a location got the store's, at whichever endpoint the request named.

**Fix.** They go only to the endpoints that the operator has configured, and between the regional endpoints of Amazon S3. The variables for the region and the endpoint now apply, and are no credentials.

| Option | Result |
|---|---|
| Refuse only HTTP | The caller's own HTTPS server would still get the token. |
| Drop only the token | The endpoint would still get signed requests for a bucket of the caller's choice, which a store that ignores the host name accepts. |
| Never use the store's credentials | Every location in the store's own service would need new variables. |

A key without a token may also go to another port of the store's host. That keeps two stores on one machine working, and reveals no secret.

**Cost.** A location at another host that accepts the same key needs the `SNAPDISK_BACKUP_` variables before the upgrade.

**Tests.** `session_token_of_the_store_goes_to_no_other_endpoint`, and the unit tests of `backup_connector.rs`.
