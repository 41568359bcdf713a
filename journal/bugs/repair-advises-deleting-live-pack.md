# `repair` advised deleting the only copy of a push

**Found by.** The sixth tester of changes (a model).

**How it showed.** It named the pack of a later, acknowledged push that needed a lost object, and said to delete it. That omitted nothing, and lost
the pack.

**Cause.** The [check of the closure](repair-adopts-foreign-upload.md) assumed that the pack belonged to a rebuilt slot.

**Fix.** The message advises a backup, or `--force` and the deletion of the refs, and never the deletion of a key.

**Test.** `TestRepairFindsAPushThatNeedsObjectsOfALostUpload`.
