# `recover` rolls back a gap of old slots before a recent push (open)

**Found by** an independent model test of changes.

**Symptom.** A log lacked 30-day-old slots, and its next slot was recent. `recover` deleted the old pushes, printed them as possibly lost with the copy's time, and exited with 0. Release 0.4.0 does the same.

**Cause.** `listPacksOfMissingSlots` dates only the packs after the last stored slot, and not those within a gap.

**Fix.** None was tried yet.

**Test.** `TestOldGapBeforeARecentPushIsNotRolledBack` is expected to fail.
