# MinIO could overwrite a revision of the revocation list (partly open)

**Found by.** An audit (a model), by reading the code after [the same defect lost a slot](bug-minio-slot-overwritten.md).

**How it showed.** On a simulated store that ignores conditions, two racing revocations both succeeded, and the list had one of them.

**Cause.** `AddEntry` trusted the success of its conditional PUT.

**Fix.** On MinIO and versitygw, the command waits, reads its entry back, and stores the list once more. It ends when it has read the entry in two
revisions, and starts again if the entry is gone. One overwrite then loses nothing, however late it is and even if its sender is killed: a write that
replaces the first revision is superseded, and one that replaces the second was built on the first. A read-back alone would miss every later write.

**What remains.** Two overwrites, each delayed past the other writer's read-back, replace both revisions. More revisions only raise that number. A key
per writer would need listings, from which MinIO omits keys under the same fault, and release 0.2.0 would not read it.

**Test.** `TestRaceOnAStoreThatIgnoresConditionsLosesNoEntry` and `TestEntrySurvivesOneOverwriteWithAnyDelay`. `TestEntrySurvivesTwoDelayedOverwrites` is
expected to fail.

**Cost.** On those two stores only: two revisions per revocation, and two waits of 0.25 to 2 s.
