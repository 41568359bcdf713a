# `--replace` did not end the entry of a lost revocation list

**Found by.** The second tester of changes (a model).

**How it showed.** After the remedy for a damaged list, a running instance kept refusing a subject that `--replace` had readmitted.

**Cause.** It applied the [entries of the lost revision](rewritten-revocation-is-ignored.md) until its restart.

**Fix.** It drops such an entry once the stored list has a later one of the same target.

**Test.** `TestReplacementEndsAnEntryOfALostRevision`.
