# Merge calls on separate machines, at scale 1

`packlog-bench mixed --scale 1 --affinity` ran `bcb4df2f` on 71 machines for 420 s: 4 keyed merge calls a second into one branch, a client timeout of 30 s, and deletion of finished branches after 60 s.
A store request took 78 ms, a sync 0.16 s and a commit 0.6 s. [merge-builders.md](merge-builders.md) has the design. The data of this one run are the request logs of the 2,407 merge calls and the repository's log, without spans.
Times count from the start. Source counts are the log's, and may omit conflicts. No remedy is built, so every gain is computed.

## Why merge calls still collapse

A builder with a cold cache reads for 0.27 s per source. At 4 sources a second that is 1.08 s per second, so each batch is larger than the last. Two further bugs then discard most of that work.
Of the 1,637 calls that started after 150 s, 120 got an answer.

### 1. An attempt reads serially

**Measured.** Builders are matched to pushes by their end time.

| Push at, s | Sources | Verdict | Phase `read`, s | Per source, s | GETs |
|--:|--:|---|--:|--:|--:|
| 61 | 32 | accepted | 0.6 | 0.02 | 254 |
| 80-97 | 3-13 | accepted | 0.5-2.0 | | 31-206 |
| 100, 103 | 9, 8 | accepted | 1.7, 1.6 | 0.19 | 146, 138 |
| 109 | 23 | accepted | 4.2 | 0.18 | 261 |
| 121 | 27 | accepted | 10.0 | 0.37 | 659 |
| 139 | 55 | accepted | 11.7 | 0.21 | 913 |
| 151, 153 | 41, twice | superseded, accepted | 11.5 | 0.28 | 861 |
| 198 | 86 | superseded | 29.8 | 0.35 | 1,600 |
| 222 | 59 | stale | 27.0 | 0.46 | 1,093 |
| 251, 259 | 123, 123 | stale, stale | 32.8, 26.8 | 0.27, 0.22 | 2,080, 1,755 |
| 291 | 94 | accepted | 25.3 | 0.27 | 1,649 |
| 380, 425, 444 | 104, 99, 70 | accepted | 27.5, 27.5, 16.7 | 0.26 | 1,722, 1,628, 1,496 |

- The time is not CPU: the repetition of the batch of 41 took 1.5 s with its commit, on a warm cache.
- Most GETs are parallel. Attempts that lost early made 717 in 1.6 s and 1,219 in 4.7 s. The remaining quarter or so take over 20 s, which is about 3 round trips per source.
- The builder at 222 s also spent 31 s in the phase `queue`. No other spent over 2 s there, and the cause is unknown.

**Reproduced.** `prefetchSources` merges each source with the old tip alone. Where that tip equals the merge base, the merge takes the source's entry and reads nothing below it.
The real merge runs on the batch's tip. If an earlier source of the batch has changed that directory or file, it reads the objects one after another.
In `TestBatchPrefetchesObjectsThatOnlyItsSourcesChange`, 8 pairs of sources that share a file take 28 round trips, and 18 if they share none. With larger files, 12 pairs added 3 round trips each.

**Inferred,** that this caused the run's serial reads. It fits their feedback: a larger batch has more overlaps, and a branch that rarely moves differs less from the merge bases, so the prefetch loads less.
Shared directories alone did not reproduce it: 100 sources of 8 files took as long as 8, with up to 400,000 files in one pack. There, unlike in the run, all base trees are adjacent.

**Not established:** what started the rise at 100 s. Earlier builders with 2.9 and 3.9 s of reads did not start one.

| Candidate | Evidence |
|---|---|
| The routing index | Its first run was committed at 95.5 s, and small batches read twice as long from 100 s. That is only a coincidence in time. |
| Sources that forked before `RecentUpdates` | Unlikely. The record holds about 4 minutes, and builders made 780-950 GETs in 0.7-1.2 s in the first 20 s, probably in full searches. |
| The benchmark's choice of sources | Unlikely. It merges the newest finished branch, which forked from the newest tip that it knew. Retries and the calls that follow a conflict raise the rate to 5.7 calls a second. |

A trace of one slow attempt would decide both questions.

### 2. One request rejects a whole batch, and a cold builder starts again

**Measured.** No batch landed from 153 to 291 s. Four were rejected, after 27-33 s of reads each.

- Both `superseded` batches have the reason "a copy of the request has been decided": a `merge_answer` for one of their keys preceded them.
- A batch that changed nothing, at 63.5 s, made every call run its trial merge for 1,024 slots, until about 305 s. The first of 132 such answers came at 64.9 s.
- The three `stale` batches have the reason "the source of a merge changed".
- At 151 s the builder's call was alive, and repeated its batch in 1.5 s. The calls of the four later builders had been canceled, and ended with the rejection.

**Inferred.** A client repeats its call after a 504. That copy finds a conflict or a deleted source and logs its answer, while the builder still holds the first copy.
The changed sources are the deletions after 60 s: a request waits for up to 30 s, and its attempt takes 30 s more. `attemptWatch` notices neither event.

**Reproduced** for a deleted source, in `TestOrphanedAttemptIsRepeatedAfterItsRejection`. `mergePending` lets one attempt outlive its call, but the step after a rejection uses the call's canceled context.

### 3. After a pruning, every waiting call builds its own batch

**Measured.** The last `condemn` was at 320.6 s, with 121 calls waiting. From 323 to 348 s the log has 875 pushes of at most one source: 33 accepted, 729 `stale` and 113 `superseded`.
At least 92 calls that started before 322 s pushed, with up to 36 PUTs each, and 63 of them got 504. The pushes ended with the timeouts of those calls, 16 s before the `retire`.

**From the code.** That `condemn` raises `ValidationFloor`. `precedesPruning` then holds for every queued request, so only its own call may merge it.
`selectLeases` lets such calls wait for no lease, so all race for the ref and one wins per commit. The pushes grow with the square of the calls. The 7 winners that changed nothing superseded the others.

**Reproduced** in `TestCallsFromBeforeAPruningShareBatches`: 12 calls make 57 pushes. It needs no overload, but a healthy queue has only about 10 waiting calls.

### 4. Remedies

| Cause | Smallest remedy | Computed gain |
|---|---|---|
| 1 | The prefetch loads each source's whole difference from its merge base, for all sources at once, where two sources or the tip change the path | 100 sources in 4-7 s instead of 28: 2-5 s for the present parallel reads, under 1 s for the levels of the trees, and 1.5 s warm. The capacity rises from 3.7 to at least 14 sources a second. It depends on the inference in 1. |
| 1 | A bound on a batch, such as 16 sources or 4 s of reads | No cure alone: 16 sources take 5.6 s, which is 2.8 a second. If it took the newest requests, about 70% of the calls would succeed. It also keeps attempts well below the 60 s of a source. |
| 2 | An orphaned builder repeats its batch after a rejection, within `orphanedAttemptTimeout` | A rejection costs 1.5-3 s instead of about 30. The batch of 86 would have landed at about 200 s, and the gap of 138 s would have been 47 s. |
| 3 | A call checks its sources on a state after the floor, and stores its request again with that slot in a new field. `precedesPruning` tests that field. | One or two pushes instead of 875, for a lookup and a PUT per call. `ObservedSlot` must stay, because withdrawals and keys depend on it. |

Only the first ends the collapse. The last two shorten the recovery from any stall.
