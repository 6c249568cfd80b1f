# moto accepted two racing conditional PUTs

**Found by** one failure of `moto_conforms`, in a run of all tests beside 20 busy cores.

**How it showed.** Two of eight concurrent conditional PUTs of one key got a success.

**Cause.** moto serves each request in a thread. Its `put_object` checks the condition and stores the object in two steps, without a lock. So the test was right about moto, and the manual was wrong to list it as a store that works.

**Fix.** The test is about the S3 client, so it sends moto the eight PUTs one after the other, with the same assertions. The emulator still gets them concurrently, in three runs. `moto_server` has no option for a single thread.
