# A damaged clone pack fails clones (partly fixed)

**Found by** the fleet tester (a model).

**Symptom.** After one flipped bit, every clone from the store failed for 90 minutes, while `verify` and `gc` exited with 0.

**Cause.** Nothing but the clients read a clone pack.

**Fix.** `verify` compares each clone pack with the checksum in its key, and `gc NAME` deletes those that differ or that MinIO refuses to read.

**Test.** `TestDamagedPackIsReportedAndCollected`. `TestDamagedPackIsNotOfferedBeforeACollection` is an expected failure.

**Still open.** Clones fail until that `gc`. The client downloads from the store, reports nothing to the instance, and has no fallback. So an instance would have
to read the whole pack before each offer, which is the transfer that the feature avoids, and damage after that read would still fail the clone.

**Tried.** That read before each offer. It passed the expected failure, but the instance read all 32 MiB for one clone, and git still exited with 128 for a bit that flipped before its own download.

**Cost.** One LIST and a read of each clone pack in `verify` and `gc NAME`.
