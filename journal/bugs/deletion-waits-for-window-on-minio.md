# On MinIO, a deletion at the start of a burst waited for 10 to 20 s

**Found by** the developer (a model) of [the same delay for large pushes](large-push-waits-for-window-on-minio.md). It also hit renames, forks and steps of maintenance.

**Cause.** A regression of the read-back of each slot. A combiner [leaves such an operation to its author](restore-commits-dependent-push.md) unless it has seen the slot of its anchor absent, which a new combiner has not.
The author wins no race against a combiner with a read-back, and so waited until its window of 16 slots had closed. Each slot had become six times slower.

**Fix.** On a store with a read-back and a log without a combiner, such an operation starts with a window of one slot. If it loses that, its next announcement has a newer anchor, and a window of 8 slots.
In the model, whose uploads take 0.65 s, a deletion takes at most 4.5 s instead of 9.3 s.

**Failed attempts.** A first window of 3 slots took 5.4 s, and one of 2 slots 5.1 s.

**Not changed.** A push that was stored before the committing process started still waits for its window of 16 slots, because [it may be from a backup](restore-commits-dependent-push.md).
That process must win the role while the push is undecided, although its start-up probe takes longer than a commit, so the reply to the upload must be slow.
With a reply after 1.5 s and 50 ms per request, the model gives 11 s on `minio`, against 3 s if the process started before the upload; on `aws` and `generic`, 3.5-4 s against 1.7 s.
The author cannot know of that start, and a short first window for every push would cost a second upload in each burst. `TestPushStoredBeforeTheStartOfTheCombinerTakesUnderFiveSeconds` is an expected failure.

Two attempts on that case were built, run and reverted.

| Attempt | The push | Why it was reverted |
|---|---:|---|
| A combiner adopts a push of any age that relies only on its upload and its anchor | 3.6 s | A restore gives every upload a new modification time. The restored fleet then commits an abandoned push, also a ref deletion, long after its 5 minutes (`TestCombinerSkipsUploadsFromBeforeItsProcess` fails). |
| An author stores a small upload again, under the same key, once a combiner has decided later ones | 5.6 s, or 5.9 s after two such slots | It misses the limit of 5 s. It also fired 42 times in the modelled bursts on MinIO, in which no process starts, and overwrites an object that may just have been committed. |

**Test.** `TestDeletionAtTheStartOfABurstTakesUnderFiveSeconds`.

**Cost.** On those stores, one more upload of a manifest if another write takes the slot. If the author crashes, no other instance commits its first announcement after that slot.

**Since [exclusive periods](../exclusive-periods.md),** slots are as fast as on other stores. The window of one slot is gone, and both tests pass without it.
The push still misses its first window, which now takes 4 s: `TestPushStoredBeforeTheStartOfTheCombinerCommitsInItsFirstWindow` is the expected failure.
