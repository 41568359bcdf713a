# A stalled change of settings or merge undid a later change

**Found by** the ninth tester of changes (a model). An instance lost the store as the call arrived. The call was repeated and undone elsewhere, and then applied.

**Cause.** The preconditions are fixed at the first fresh state, however late that is read.

**Fix.** A late change of settings observes the slot before an equal one that its instance did not know, [like a push](partitioned-body-reverts-rollback.md).
The repetitions of a merge have other request IDs and commits, so the index also holds which refs each slot advanced or rewound. A merge whose first state is over
2 s late gets 503 if unknown slots did both to its ref. Lowering its observed slot was not chosen: every queued merge would read those slots, and 409 may be untrue.

**Test.** `TestLateOperationFailsOnlyIfItWasRepeatedAndUndone`, `TestLateMergeFailsOnlyIfItsRefWasAdvancedAndRewound`, `TestMergeOnAPartitionedInstanceDoesNotUndoARollback`.

**Cost.** 8 more bytes per ref update, for 11 minutes. A late merge also got 503 after an unrelated force push, until [the check was narrowed](stall-check-refuses-valid-writes.md).

**Mistakes.** The twelfth tester of changes (a model) found two. The index covered only the first 16 refs of a push; the others now share a wildcard.
A keyed copy of an applied merge or `restore-ref` got 503; a keyed call now gets 504. The table tests of the merge check and of `restore-ref` have a case for them.
