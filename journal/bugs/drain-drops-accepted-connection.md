# A stopping instance dropped the first request of an accepted connection

**Found by.** The core tester (a model).

**How it showed.** A balancer connected 1.4 s after SIGTERM, and the request was 1 s late. The push failed with an empty reply, and the instance
exited with 0.

**Cause.** Accepted connections got a fixed 100 ms before `Shutdown`, after which net/http reads a request and closes without a response.

**Fix.** The drain waits for each connection without a request until it is 5 s old, the age at which net/http treats it as idle.

**Test.** `TestDrainWaitsForTheFirstRequestOfAnAcceptedConnection`.
