# A partial slot write blocks a repository on MinIO

**Found by** the core tester (a model). An instance lost its network inside a slot's PUT. Pushes on others waited for 30 s, and ref listings
got 503.

**Cause.** MinIO's `putObject` locks the key of a conditional PUT before it reads the body, and waits for its idle timeout.

**Fix.** None in packlog. No instance may skip a slot whose write can still complete, and a read of it waits for the same lock. With
`MINIO_IDLE_TIMEOUT=4s`, which the manual now sets, the push took 4.5 s and the listing succeeded after 4.3 s.

**Test.** `TestPushIsNotDelayedByAPartialSlotWrite` is expected to fail.

**Attempt.** On MinIO, put-if-absent became a multipart upload with a conditional completion, which sends the body before the lock. A GET beside
the part kept the proof of absence recent. The tester's script then passed in 3 s, so packlog can avoid the lock. On MinIO 2025-01-20:

| Check | Result |
|---|---|
| 930 races of four such writers, and 1,317 of two against two plain PUTs | One winner each, with its content |
| `packlog-bench single`, p50, two runs each, before the GET was added | 650-669 ms against 407-411; $40 per million pushes against $25 |
| 2,083 writes canceled at a random time, after 1,839 races | No unreadable object, but **165 uploads remained** |
| The start-up probe, by reading the code | **Does not test the completion:** its race precedes the recognition of MinIO, and the GET answers its second check |
| Power cuts | Not repeated: they need virtual machines |

It was not kept, because it replaces the write that commits a push, and the last three rows were not resolved. Collection does not abort uploads of slots, and MinIO lists none
from before its last start. A record of each, as for packs, would add a further round trip and two requests to every slot.

**Wrong guess.** The races first seemed to leave a loser's content. The check had ignored a failed GET, on a connection that MinIO had reset.

**Cost.** None.
