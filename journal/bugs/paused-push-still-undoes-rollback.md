# A push at a paused instance undid a rollback after a rename, or with many refs

**Found by** a tester (a model) of [the fix for paused instances](paused-socket-undoes-rollback.md).

**Symptom.** The waiting push applied if it used the old URL of a renamed repository, or if its repetition updated 16 other refs first.

**Cause.** The push lost the start of the pause when it followed the rename. It also followed a rename from the pause, whose target has no record of the rollback.
The index of recent requests holds only the first 16 refs of a push.

**Fix.** The push keeps the start of the pause, and does not follow a rename from that time. The search reads the slots in which the index marks further refs, and covers every ref of the waiting push.

**Test.** `TestWriteAtAPausedInstanceAppliesUnlessItUndoesARollback`.

**Rejected.** Taking that mark as a match for any ref [refuses valid writes](resumed-instance-refuses-new-writes.md).

**Cost.** A push that waited during a rename is told the new name, and must be sent again. A delayed write after a discard reads the recent slots with pushes of over 16 refs.
