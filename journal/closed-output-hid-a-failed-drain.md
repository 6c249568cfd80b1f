# A closed standard output hid a failed drain

**Found by** an independent test, by a model. `drain` exited with 0 although the server still had replicas, if nobody read its output. That happens in
`ssh HOST 'snapdisk drain NAME && rm -r DIRECTORY'` when the connection drops, and the operator then deletes a replica that a log needs.

**Cause.** `main` maps a closed output to success, for readers such as `head`. `drain` and `bench` printed their reports first, and returned that error before their own checks.
Other commands avoided this one by one, by checking first.

**Fix.** `ClientOptions::print` ignores a closed output, so no report can replace its command's result. Only streamed lists still end at it.

**Test.** `closed_output_does_not_hide_a_failed_drain`.
