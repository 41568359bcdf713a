# A merge of `HEAD` landed another branch after a push had deleted the default branch

**Found by** an independent model test of changes.

**Symptom.** A merge of the source `HEAD` with an observed slot got 200, and merged `main`, after a push had deleted the implicit default branch `dev`. If a `PATCH` then set `main`, the answer had been 409 until [the fix of a false rejection](merge-is-stale-for-unchanged-source.md).

**Cause.** The search for a rewritten source saw a change of the default branch only in a change of the settings.

**Fix.** The merge reads the default branch of its observed slot. If that is another, its deletion makes the source stale.

**Test.** `TestDeletionOfTheImplicitDefaultBranchMakesTheSourceHEADStale`.

**Cost.** A merge of `HEAD` loads one earlier state if slots follow its observed one.
