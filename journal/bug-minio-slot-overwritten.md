# MinIO overwrites a slot after a read error

**Found by** the core tester (a model). With EIO injected into MinIO's read of a slot, two conditional PUTs both got 200, and the first push
was lost.

**Cause.** MinIO took a failed read for an absent object. Its commit `18f97e70b` fixes that, and no release tag contains it.

**Fix.** None; the manual names the unsafe versions. The second writer gets the same replies as a true winner. A read before its PUT can
precede the first PUT, and a read after the first PUT can precede the second. Agreement without put-if-absent needs a key per writer and a
listing, and MinIO omits keys from listings under the same fault. The same holds for a store that loses acknowledged writes in a power cut:
no request shows whether a write is synced. [Such a loss no longer spreads](bug-lost-slot-then-retried-write.md).

**Test.** `TestPushSurvivesAStoreThatOverwritesItsSlot` and `TestPushSurvivesAStoreThatLosesItsSlot` are expected to fail.

**Cost.** None.
