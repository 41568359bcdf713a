# An event stream was silent while its instance waited for the store

- **Found by** the third tester of records (a model).
- **Symptom.** A loss of the store for 8 s silenced a stream for 11 s, where the manual promises less than 5.
- **Cause.** The goroutine that waits for the store and for memory also sent the heartbeats.
- **Fix.** A timer sends them.
- **Test.** `TestStreamSendsHeartbeatsWhileItsPageWaits`.
