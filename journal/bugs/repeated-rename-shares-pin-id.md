# A repeated rename shared the ID of a lost pin

**Found by** the second tester of changes (a model).

**Symptom.** After a restore, the operator deleted the target of an overlapped rename or fork and repeated it. Fourteen days later
sweeps deleted the live target's Git LFS objects, or its pack.

**Cause.** The restored source gave the lost pin's ID to the new pin of the same holder. In [the recovery after a
backup](backup-overlaps-rename-undetected.md) I had told them apart by the holder alone, so the expiring deletion released the
new one.

**Fix.** `IsPinOfSource` also requires that the pin precedes the holder's last creation, and that no later source has the same ID.
Collection and `verify` both use it.

**Test.** `TestRepeatedForkKeepsAPinWithTheIDOfALostOne`.

**Cost.** None.
