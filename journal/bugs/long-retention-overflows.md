# A very long retention made pruning always due

**Found by** the second operator tester (a model).

**Symptom.** With `--retention 99999d`, every sweep visited each repository that had ever deleted a branch.

**Cause.** 1.25 retention periods overflowed a `time.Duration`.

**Fix.** The two terms are added to the time separately.

**Test.** `TestLongestRetentionMakesNoPruningDue`.

**Cost.** None.
