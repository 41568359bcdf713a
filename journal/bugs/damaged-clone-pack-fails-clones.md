# A damaged clone pack fails clones (fixed, but for the first minute)

**Found by** the fleet tester (a model).

**Symptom.** After one flipped bit, every clone from the store failed for 90 minutes, while `verify` and `gc` exited with 0.

**Cause.** Nothing but the clients read a clone pack. They report nothing to the instance, and have no fallback.

**Fix.** `verify` compares each clone pack with the checksum in its key, and `gc NAME` deletes those that differ or that MinIO refuses to read.
An instance that offers a pack also checks it in the background, if no instance has claimed that in the current minute. It deletes the tips of a damaged pack,
which ends the offers, also those of release 0.4.0. The pack itself stays, so one faulty read fails no running download.
With real git and two instances, clones failed until the check, a minute after the pack was written, and then passed.

**Test.** `TestDamagedPackIsReportedAndCollected`, `TestDamagedPackIsWithdrawnAndReplacedWithoutACollection`, `TestAllInstancesReadAnOfferedPackOnceAMinute`.

**What failed.** A read before each offer: the instance read all 32 MiB for one clone, and git still exited with 128 for a bit that flipped before its own download.
A new key type for the claim: no sweep deleted it, and those of 0.4.0 never would. It is now an ordinary claim with the scope `check`.

**What cannot be fixed.** A clone that gets its URL between the damage and the end of the next check fails. The bytes go from the store to the client, which asks for nothing else after a bad pack,
so no check by an instance covers the time after it. `TestDamagedPackIsNotOfferedBeforeACollection` is the expected failure.

**Cost.** One LIST and a read of each clone pack in `verify` and `gc NAME`. While a pack is offered, the fleet reads it once a minute, at most 8 MiB a second on average, and never more often than clones do.
Each instance that offers it before the claim is visible sends one conditional PUT. No clone waits for any of that.
