# A push got `ok` on a log that cold instances could not read

**Found by** the developers (models), as the remainder of [an earlier fix](damaged-old-slot-blocks-pushes.md). Cold instances answered 500 until the next checkpoint.

**Cause.** A push read only the first 128 bytes of the two slots before it, and a cold reader needs all of every slot after the newest checkpoint.

**Fix.** Beside its upload, a push compares each of those slots with its hash, unless that was read within 12 round trips, or 48 while a combiner is active. If one differs, or gets two server errors,
the instance logs a warning and stores a checkpoint before it answers. The slot itself is left for `repair`.

**What remains.** Damage within those 12 or 48 round trips, and damage of a slot above 1 MiB, or of an uncached one beside a combiner on a log with 1,024 live packs. Reading such a slot would make each push after a fork download all its refs.
`TestPushCoversADamagedSlotAboveOneMebibyte` and `TestPushBesideACombinerCoversASlotThatWasJustDamaged` are expected to fail.
No check closes the first case: the store can damage a slot between the last read and `ok`. Once cached bytes were compared, which left out every slot beyond the cache of 256 KiB.

**Failed.** Covering an uncached slot with a checkpoint, unread, at the first push after a pause. [Every instance then rewrote the ref table](small-pushes-each-rewrite-ref-table.md), so it was reverted.

**Tried.** 12 round trips during a burst too. That passed every limit of `commitload`, but raised the GETs per push from 1.2 to 2.8 beside a combiner on a slow link (one seed).

**Later fix.** With the profiles whose store skips syncs by default, a slot of any size is compared, so a push may download a large slot every 12 round trips until a checkpoint covers it.
That was [then extended](checks-for-lost-writes-had-exceptions.md) to every store that may lose writes, and the first test passes.

**Alternative.** Storing the cached copy again would also satisfy `verify`, but an unconditional write of a slot could undo a concurrent `repair`.

**Test.** `repolog/slot_integrity_test.go`.

**Cost.** A push to a quiet repository on a warm instance sends up to 5 more GETs, 1.9 on average over the 8 slots between checkpoints, and takes no more round trips. From 1,024 packs on, it is up to 21.
