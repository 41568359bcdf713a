# MinIO could overwrite a revision of the revocation list

**Found by.** An audit (a model), by reading the code after [the same defect lost a slot](minio-slot-overwritten.md).

**How it showed.** On a simulated store that ignores conditions, two racing revocations both succeeded, and the list had one of them.

**Cause.** `AddEntry` trusted the success of its conditional PUT.

**First fix.** On MinIO and versitygw, the command waits, reads its entry back, and stores the list once more. It ends when it has read the entry in two
revisions, and starts again if the entry is gone. One overwrite then loses nothing, however late it is and even if its sender is killed: a write that
replaces the first revision is superseded, and one that replaces the second was built on the first. A read-back alone would miss every later write.

**Second fix.** Two delayed overwrites still replaced both revisions. [Copies under their hash](../store-profiles.md#a-lost-revocation) replace the second revision.

**Test.** `revocation/overwrite_test.go`.
