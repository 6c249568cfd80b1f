# moto accepted two racing conditional PUTs

**Found by** one failure of `moto_conforms`, in a run of all tests beside 20 busy cores.

**How it showed.** Two of eight concurrent conditional PUTs of one key got a success.

**Probable cause.** moto serves each request in a thread, and its check of the condition is not atomic with the write. Its source was not read. The test is right to report that: such a store is unsafe under concurrent writers.

**State.** Open, so it can fail a run again. A fix to try: start moto with one request at a time, since the test is about the S3 client.
