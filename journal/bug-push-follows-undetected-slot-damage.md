# A push got `ok` on a log that cold instances could not read

**Found by** the developers (models), as the remainder of [an earlier fix](bug-damaged-old-slot-blocks-pushes.md). Cold instances answered 500 until the next checkpoint.

**Cause.** A push read only the first 128 bytes of the two slots before it, and a cold reader needs all of every slot after the newest checkpoint.

**Fix.** Beside its upload, a push compares each of those slots with the instance's cached copy, unless that was read within 12 round trips or a combiner is active. If one differs, or gets two server errors,
the instance logs a warning and stores a checkpoint before it answers. The slot itself is left for `repair`.

**What remains.** The cache holds 256 KiB. Damage in a larger slot, or before it, is not found (`TestPushAfterDamageOfAnUncachedSlotIsReadableByAColdInstance` is expected to fail).
Reading those would make each push after a fork download all its refs. That was not tried.

**Alternative.** Storing the cached copy again would also satisfy `verify`, but an unconditional write of a slot could undo a concurrent `repair`.

**Test.** `repolog/slot_integrity_test.go`.

**Cost.** A push to a quiet repository on a warm instance sends up to 5 more GETs, 1.9 on average over the 8 slots between checkpoints, and takes no more round trips. From 1,024 packs on, it is up to 21.
