# A balancer ended silent responses

- **Found by:** the clients tester (a model).
- **Symptom:** The manual requires an idle timeout above 5 s. With 10 s, nginx ended an idle event stream, and a clone that waited for the
  clone pack of a crashed instance.
- **Cause:** Heartbeats were 15 s apart, and a clone waits up to 20 s before its first byte.
- **Fix:** Heartbeats are 4 s apart. A waiting clone gets one byte of the line `packfile-uris` every 5 s; the protocol allows that section to be empty.
  `sideband-all` has real keepalives, but an older instance refuses a request that uses it, which would break a rolling upgrade.
- **Test:** `TestEventStreamSendsHeartbeatsUntilItsTokenExpires`, `TestCloneGetsKeepalivesWhileItWaitsForTheWriter`.
