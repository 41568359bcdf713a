# The copy of a rejected request applied if its name had never been used

**Found by** a lead from reading the code (a model).

**Symptom.** A keyed fork, deletion, rename or change of settings got 404. The repository was then created, and a copy of the request applied to it.

**Cause.** A rejection was not written for a name without a repository in its log, so that a mistyped name left nothing in the bucket.

**Fix.** It is written like any other. Its sender may create that name anyway. `repo list`, `log`, `verify` and `gc` still take the name for unknown.

**Test.** `repoadmin/recorded_rejection_test.go`. The simulation no longer exempts these rejections.

**Cost.** Two round trips for such a rejection, and one slot that stays in the bucket.
