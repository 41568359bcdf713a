# A partial slot write blocks a repository on MinIO

**Found by** the core tester (a model). An instance lost its network inside a slot's PUT. Pushes on others waited for 30 s, and ref listings
got 503.

**Cause.** MinIO's `putObject` locks the key of a conditional PUT before it reads the body, and waits for its idle timeout.

**Fix.** None in packlog. No instance may skip a slot whose write can still complete, and a read of it waits for the same lock. With
`MINIO_IDLE_TIMEOUT=4s`, which the manual now sets, the push took 4.5 s and the listing succeeded after 4.3 s.

**Test.** `TestPushIsNotDelayedByAPartialSlotWrite` is expected to fail.

**Wrong guesses and alternatives.** A multipart upload with a conditional completion would send the body before the lock. It would make each
slot three round trips, which is the followers' whole timeout, and was not built.

**Cost.** None.
