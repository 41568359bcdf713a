# A balancer ended idle event streams

- **Found by:** the clients tester (a model).
- **Symptom:** The manual requires an idle timeout above 5 s, but nginx with 10 s ended a stream before its first heartbeat.
- **Cause:** Heartbeats were 15 s apart.
- **Fix:** They are 4 s apart.
- **Test:** `TestEventStreamSendsHeartbeatsUntilItsTokenExpires`.
