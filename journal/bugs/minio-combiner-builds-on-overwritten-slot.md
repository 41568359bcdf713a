# A combiner built on a slot that MinIO then overwrote

**Found by** an independent model test of store faults. Eight pushes on four instances met a disk read error of one second. One got `ok`, and the repository then answered 500, in each of four runs.

**Cause.** MinIO [ignored the condition](minio-slot-overwritten.md), so two instances won one slot. Only a verdict waited for the read-back. The first winner, or any instance that had read its record, wrote
the next slot before that. A checkpoint of the replaced record could hide the other one in the same way. And a hedge of the write could follow its proof of absence by any time.

**Fix.** On a store that may overwrite, no verdict, next slot or checkpoint relies on a slot before its read-back, and a slot's write is not hedged. The delay counts from the application of the slot, so on
an idle log the read beside the upload suffices. A batch is planned after the wait. The followers' probes and timeouts allow for it.

**First attempt.** With the former delay of 2 round trips, the reproduction still damaged the log in 1 of about 100 races on a saturated machine. In traces, a racing PUT ended up to 142 ms after the first one:
MinIO polls for a key's lock at intervals of up to 50 ms. The delay is now 100 ms longer, and 100 further races left every log intact. That also protects a MinIO with a round trip of a few milliseconds.

**Not built.** If rivals promised not to write for a fixed time after a combiner's slot, the combiner could skip the wait. That needs the age of the slot, and so depends on the skew of clocks.

**Cost.** Only the profiles with this defect pay. A busy log has one slot in about 6 round trips, and each push waits 100 ms longer. The table has the p99 of a push in `commitload`, in round trips of 55 ms.

| Case | Before, first seeds | Delay of 2 R, first seeds | With 100 ms more, first seeds | The same, 12 sets of seeds |
|---|---:|---:|---:|---:|
| Burst | 12.4 | 15.2 | 18.8 | 22.0 ± 2.0 |
| Burst, rotational drive | 14.8 | 17.4 | 22.3 | 23.4 ± 2.1 |
| Burst, short of CPU | 15.0 | 18.5 | 24.9 | 26.2 ± 2.9 |
| Burst, slow listings | 19.6 | 19.7 | 22.5 | 24.6 ± 2.8 |
| 20 a second | 14.3 | 17.7 | 21.0 | 21.0 ± 0.7 |
| 2 a second | 15.2 | 21.6 | 24.2 | 26.5 ± 1.5 |

On real MinIO, three alternating runs of `burst-clones` had a push p99 of 1,100, 1,430 and 1,120 ms, against 816, 921 and 676 for 0.4.0. The median rose from 499-528 to 761-802 ms, and no push failed.
The embedded store had 365-398 ms, against 379-441.

**What remains.** A competing write that is delayed for longer than the read-back, as before.

**Test.** `TestRacesOnAnOverwritingStoreLeaveEveryAcknowledgedPushReadable`, whose four cases all failed on their first seed, and `TestPushToAnIdleLogAwaitsNoReadBackOfItsPredecessor`.
