# After a loss of slots, a combiner committed a push that relied on one

**Found by** the operator tester (a model). The store lost two slots. After a restart `verify` passed, and later every clone failed.

**Cause.** An upload was bound to slot numbers only.

**Fix.** A combiner checks [the anchor](restore-commits-dependent-push.md). That needs no restart and no clock.

**Test.** `TestCombinerSkipsUploadsThatFollowALostSlot`.

**Cost.** None.
