# Frequent collections with zero grace starved a slow upload

**Found by.** The collect tester (a model).

**Symptom.** A push whose upload took 4 s was uploaded 20 times in 80 s.

**Cause.** Collection cannot list an upload in progress, so each sweep raised the floor above its base.

**Fix.** From the third attempt on, the author stores an empty pack at the head, renews it every 10 s, and deletes it afterwards. Collection gives an
empty pack a grace period of at least 30 s, and keeps the floor below every young pack already. No rule of deletion changed.

**Test.** `TestSlowUploadCommitsWithACollectionDuringEveryAttempt`.

**Rejected or wrong.** A base ahead of the head would survive the sweeps, but an idle repository could not collect that pack.

**Cost.** Collection defers newer garbage during such an upload, and for 30 s after its author's crash.
