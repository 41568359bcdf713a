# The upgrade truncated the event feed of a restored repository

**Found by** the operator tester (a model). The feed skipped every event before a restore by 0.1.0.

**Cause.** Checkpoints of version 1 have no `FirstSlot`, and it was derived from `CreatedSlot`.

**Fix.** `FindFirstSlot` reads that slot, and follows each restore of version 1 to the state before it.

**Test.** `TestFeedSpansTheRestoresOfVersion1`.

**Wrong guesses and alternatives.** Correcting the field would make stored checkpoints differ from a replay, which `verify` calls damage.

**Cost.** One slot read per cached repository whose name was used before, and a replay for each restore of version 1.
