# A deleted repository was readable by ID for 10 s

**Found by** the tester of known issues (a model), as a caveat of the manual.

**Symptom.** After a deletion or rename was acknowledged, a warm instance still answered a fetch by object ID, and the later pages of the API.

**Cause.** Those requests [used a cached state](preconditions.md) to save a round trip.

**Fix.** Each HTTP request uses a state from after its arrival. An SSH session already did so at its start, and may finish its fetch.

**Test.** `TestFetchByIDFailsRightAfterADeletion`, `TestLaterPageUsesFreshState`.

**Rejected.** Delaying the answer to a deletion by 10 s.

**Cost.** One round trip for each later page, and for each HTTP fetch that follows no tags, such as a full clone or the lazy fetch of a partial clone. Concurrent requests share it.
