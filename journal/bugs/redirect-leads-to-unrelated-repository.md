# A redirect led to an unrelated repository

**Found by** the collect tester (a model).

**Symptom.** After two renames and a reuse of the second name, the first URL listed the unrelated repository's refs, and a forced
push overwrote its default branch.

**Cause.** A redirect stores only a name, and every reader took whatever held that name for the renamed repository.

**Fix.** `Repository.FindSuccessor` is the one resolver. At each hop it finds the `create` whose `RenamedFrom` and `OriginSlot`
match the freeze, and follows that repository through restores and later renames. Git, Git LFS, SSH and the API get its current
name, or 404 if no name holds it. The state answers when the name was not reused. Otherwise `LoadIncarnations` reads the name's
creations and deletions from the log. Nothing stored changes.

**Test.** `TestRedirectLeadsOnlyToTheRenamedRepository` compares every name with a model after each of 480 random steps.

**What failed.** Following pins alone cannot tell a rename's pin from a fork's once the name is reused, so the log is needed.

**Cost.** A request to an old name reads the log of each later name. If one of those was reused, or deleted while it has forks, an
instance reads its slots up to the last creation or deletion once, 32 per round trip, and caches the result.
