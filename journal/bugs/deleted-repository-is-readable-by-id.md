# A deleted repository was readable by ID for 10 s

**Found by** the tester of known issues (a model), as a caveat of the manual.

**Symptom.** After a deletion or rename was acknowledged, a warm instance still answered a fetch by object ID, and the later pages of the API.

**Cause.** Those requests [used a cached state](../preconditions.md) to save a round trip.

**Fix.** Each HTTP request uses a state from after its arrival. The first fix left out open SSH sessions. Each of their fetch commands now syncs too,
and follows a rename if the key may read the new name, so that a clone across a rename still succeeds. A fetch whose wants arrived earlier finishes.

**Test.** `TestFetchByIDFailsRightAfterADeletion`, `TestLaterPageUsesFreshState`, `TestOpenSessionFetchesOnlyFromAnExistingRepository`, `TestOpenSSHSessionFollowsRenameOnlyWithAccess`.

**Rejected.** Delaying the answer to a deletion by 10 s.

**Cost.** One round trip for each later page, each fetch command over SSH, and each HTTP fetch that follows no tags, such as a full clone or the lazy fetch of a partial clone. Concurrent requests share it.
