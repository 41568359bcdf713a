# A push to the old URL was rejected just after a rename

**Found by** the second record tester (a model).

**Symptom.** A push started after a rename had been acknowledged, on an instance that had read the log during the rename. It got `ng`.

**Cause.** The push followed only a redirect in the head that the instance already knew, which may be 32 round trips old.

**Fix.** It takes the first head that is read after its arrival, within the time limit of its preconditions.

**Test.** `TestPushFollowsARenameThatItsInstanceSawInProgress`.

**Cost.** No store request.
