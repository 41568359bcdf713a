# The source of a crashed rename served outdated refs

**Found by** the tester of known issues (a model).

**Symptom.** The new name accepted pushes, while `git fetch` and the API on the old name succeeded with the refs from before the
rename.

**Cause.** A rename takes effect with the creation in the target's log, but readers of the frozen source never read that log.

**Fix.** `Repository.CheckExistence` follows a frozen source that has the rename's pin, and reports the new name once the target
exists.

**Test.** `TestFrozenSourceIsServedOnlyUntilItsTargetExists`. The simulation's `fresh-read` check took a frozen source for current
after the creation, and so had missed this. It now refuses such a listing, and accepts the new name from then on.

**Cost.** One read of the target's log per read of a frozen repository.
