# A balancer ended silent responses (partly open)

- **Found by:** the clients tester (a model).
- **Symptom:** The manual requires an idle timeout above 5 s. With 10 s, nginx ended an idle event stream, and a clone that waited for the
  clone pack of a crashed instance.
- **Cause:** Heartbeats were 15 s apart, and a clone waits up to 20 s before its first byte.
- **Fix:** Heartbeats are 4 s apart. No fix of the clone was attempted.
- **Test:** `TestEventStreamSendsHeartbeatsUntilItsTokenExpires`. `TestCloneWaitsLessThanAKeepaliveIntervalForAStoppedWriter` is expected to
  fail.
