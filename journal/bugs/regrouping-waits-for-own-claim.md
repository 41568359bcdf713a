# A regrouping waited forever for its own claim

**Found by** random schedules of paused and killed jobs, purges, forks and renames (a model that had not written the regrouping). 2 of 600 never ended.

**Symptom.** `gc` or a sweep never returned, and no instance took over the repository's repacks.

**Cause.** A merge that loses to another job's split waits until the claim is free. The last merge of a regrouping did so while the regrouping still renewed that claim.

**Fix.** A claim is renewed only around the work that writes segments, never around a wait for it.

**Test.** `TestRegroupingEndsAfterAnotherSupersedesItsLastMerge`, and `TestRandomSchedulesWithPausedRegroupings` with `-regroup-seed-count`.
