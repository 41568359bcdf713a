# A purge missed a fork whose pin a backup had lost

**Found by** the second tester of changes (a model).

**Symptom.** After [the recovery after a backup](backup-overlaps-rename-undetected.md), a purge of the source exited with 0
although the fork served the secret.

**Cause.** The fork copied its objects, but nothing in the source's log named it.

**Fix.** Collection also adds a replacement pin to the source. Its `HolderSlot` is above every slot and identifies the fork's
`Source`, so no format changes. It is narrowed and released like the original.

**Test.** `TestPurgeFindsAForkWhosePinWasLost`.

**Cost.** None.
