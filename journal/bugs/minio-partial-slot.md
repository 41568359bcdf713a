# A partial slot write blocks a repository on MinIO (partly fixed)

**Found by** the core tester (a model). An instance lost its network inside a slot's PUT. Pushes on others waited for 30 s, and ref listings
got 503.

**Cause.** MinIO's `putObject` locks the key of a conditional PUT before it reads the body, and waits for its idle timeout. No instance may skip a slot
whose write can still complete, and a read of it waits for the same lock.

**Fix, over HTTPS.** A request of up to 16 KiB is now one TLS record, which MinIO decrypts whole or not at all. Before, a record held at most 4 KiB, and 1.2 KiB on a new connection.
On MinIO 2025-01-20, a link failed 10 bytes before the end of a slot of 7 KiB. The next push failed after 15 s without the fix, and succeeded in 0.1 s with it, on one drive and on an erasure set of four.
200 further pushes, half of them through an instance of 0.2.0, were all listed, and `verify` passed. The request itself is unchanged.

**Still open.** Plain HTTP, a proxy from `HTTPS_PROXY`, and slots above about 15 KiB. Header and body already left in one write, but TCP delivers each segment by itself. A proxy that
ends TLS in front of MinIO can also fail inside a request. With `MINIO_IDLE_TIMEOUT=4s`, which the manual sets, the push took 4.5 s and the listing succeeded after 4.3 s.

**Tests.** `TestConditionalWriteIsOneTLSRecord`. `TestPushIsNotDelayedByAPartialSlotWrite` is expected to fail.

**Failed attempt: two winners.** In MinIO's source, only a PUT and the start and completion of a multipart upload evaluate `If-None-Match`; a copy and a form upload do not. So
the only conditional write whose body precedes the lock is a multipart upload. Put-if-absent became one on MinIO, with a GET beside the part to keep the proof of absence recent.
The start-up probe raced that form, and collection selected uploads of slots. The tester's reproduction passed, as did four others for MinIO. Each cell counts the races with several winners, of 500 with eight writers:

| MinIO | PUTs | Four PUTs and four multipart uploads, as beside 0.2.0 | Multipart uploads |
|---|---:|---:|---:|
| 2025-01-20, one drive | 0 | 0 | 0 |
| 2025-01-20, erasure set of four | 0 | 0 | 0 |
| 2024-05-10, one drive | 0 | **253** | **499** |

The releases of 2024-05-07 and 2024-05-10 enforce the condition of a PUT (MinIO's commit `888d2bb1d`) and ignore that of a completion (until `e8d14c0d9`). The second passes `doctor` today. With the attempt, the probe refused it, but `gc`,
`repair` and `token revoke` run no probe, and would overwrite. A delay of 30 s is the smaller harm, so the change was not kept. It had further costs on 2025-01-20:

- After 500 writes that were canceled at a random time, 139 to 192 uploads were still listed, although each write sent an abort.
- A slot's ETag is no longer its MD5. `confirmListedSlots` then stops comparing contents, and reads with a tail take another round trip.
- The p50 of `packlog-bench single` rose from 410 to 660 ms, and its cost from $25 to $40 per million pushes, before the GET was added.
- The power cuts, on which the promise of durability rests, would have to be repeated. They need virtual machines.

**Not tried.** Choosing the form in each process by the result of its probe. That keeps these costs, and an instance would overwrite slots if MinIO were replaced by such a release while it runs.

**Wrong guess.** The races first seemed to leave a loser's content. The check had ignored a failed GET, on a connection that MinIO had reset.

**Cost.** None in requests. Write buffers have 16 KiB instead of 4, and are now shared among connections.
