# An interrupted rename blocked `namespace purge`

**Found by** an independent model test of the life cycle of names.

**Symptom.** With one frozen repository, every run exited with 1 and purged nothing.

**Cause.** A frozen repository refuses its deletion, and one failed deletion ended the command.

**Fix.** The command finishes the rename first, and includes a new name in the namespace. A failed deletion no longer stops the other names.

**Test.** `TestPurgeOfANamespaceFinishesAnInterruptedRename`.

**Cost.** None.
