# Merges that changed nothing blocked those into other branches

- **Found by:** the record tester (a model).
- **Symptom:** 300 `up_to_date` merges into 300 branches took 95 s and wrote 36,000 rejected operations.
- **Cause:** A push that decides requests without moving its ref sets `EmptyMergeSlot`, which is one value per repository and rejects every
  concurrent merge.
- **Fix:** A call first merges its sources in memory. If none changes the ref, that read is the answer, and no other call ever sees the
  request. With an idempotency key, the stored first copy holds the results. A value per ref was rejected, because it changes the decision
  rules and so the format. A request that stops changing the ref while it is queued still needs such a push, but each of those follows a
  real update of its ref.
- **Test:** `TestMergesThatChangeNothingDoNotDelayEachOther`. `TestConflictIsDecidedOnceAlthoughTheRefDoesNotMove` now enters the queue
  directly, with the same assertions.
- **Cost:** Every call merges its first source once more, before it is queued, which on a cold instance takes several round trips. A call
  with a source in a fork syncs once more.
