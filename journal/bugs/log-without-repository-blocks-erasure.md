# A log without a repository blocked the erasure of its namespace

**Found by** an independent model test of the life cycle of names.

**Symptom.** After one keyed request to an unused name, `erase-logs` and every repeated `namespace purge` exited with 1.

**Cause.** The recorded rejection gave the name a log. Its purge returned "repository does not exist", which counted as a remainder.

**Fix.** The namespace commands take that for a purged name, and erase its log.

**Test.** `TestLogWithoutARepositoryDoesNotBlockTheErasure`.

**Cost.** None.
