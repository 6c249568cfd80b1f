# A socket for everyone, a handshake that outlasted its certificate, and a secret in an error

## How it showed
An independent test of the interfaces, by a model, found that a gateway's socket had mode 777 under umask 0; that a connection which
stayed in its handshake opened and wrote a volume after its certificate had expired; and that an error in the configuration file
printed the whole line, with a misplaced secret.

## Cause
The socket had the default mode. Expiry was checked only by TLS, and each NBD option restarts the handshake's timeout. The TOML
library quotes the line. Reading the code showed the same for a store's URL with `KEY:SECRET@`.

## Fix
The socket gets mode 770, less the umask, before it is bound. Each option is checked against the certificate's expiry. An error has the
line's number and the cause, and a URL is printed without its user part.

## Tests
`other_users_cannot_use_the_socket_under_any_umask`, `handshake_does_not_outlast_its_certificate`,
`errors_name_the_line_but_do_not_quote_it` and `errors_omit_a_secret_in_the_url`.

## Cost
A setup that shared a socket through umask 0 needs a group, or a `chmod`.

## Gaps in that fix
An independent review, by a model, read two. The cause of an error still quoted a value of the wrong type, as in
`insecure = 'SECRET'`. It now states only what was expected (`errors_omit_a_value_of_the_wrong_type`). An invalid size, address or
name is still quoted. And a socket that an earlier release had created kept mode 777 across a reload. A reload from such a release
now changes exactly that mode to 770 (`only_a_reload_from_the_previous_release_restricts_mode_777`).
