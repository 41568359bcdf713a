# A delayed import undid a later one

**Found by.** The operator tester (a model).

**How it showed.** Two imports of one source overlapped. The first rewound `main` and deleted a branch of the second, and exited with 0.

**Cause.** It read the source's refs before the state, so its plan paired old refs with newer preconditions.

**Fix.** The state is read first.

**Test.** `TestDelayedImportDoesNotUndoALaterOne`.

**Notes.** Cost: the command reads the source's refs twice, because it reports an invalid source before it opens the store.
