# A stalled change of settings or merge undid a later change (open for merges)

**Found by** the ninth tester of changes (a model). An instance lost the store as the call arrived. The call was repeated and undone elsewhere, and then applied.

**Cause.** The preconditions are fixed at the first fresh state, however late that is read.

**Fix.** A late change of settings observes the slot before an equal one that its instance did not know, [like a push](bug-partitioned-body-reverts-rollback.md).
No fix for merges was tried: their repetitions have other request IDs and commits, so that search does not find them.

**Test.** `TestLateOperationFailsOnlyIfItWasRepeatedAndUndone`. `TestMergeOnAPartitionedInstanceDoesNotUndoARollback` is an expected failure.
