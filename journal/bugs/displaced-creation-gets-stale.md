# The copy of a commit that created its branch got 409

**Found by.** The api tester (a model).

**Symptom.** After 64 keyed commits on the branch, the copy was told that it was not applied.

**Cause.** The search before a rejection skipped creations and deleted refs, ended after 512 slots, and did not run if the log itself found the push
stale.

**Fix.** [The search by request ID](displaced-key-applies-twice.md) replaces it, and an accepted copy takes precedence over a recorded rejection.

**Test.** `TestDisplacedCopyIsNeitherAppliedNorRejected`, "creation, updated" and others.
