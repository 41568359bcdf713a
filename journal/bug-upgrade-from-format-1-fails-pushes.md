# A rolling upgrade from 0.1.0 fails pushes (open)

**Found by.** Known from the runs on separate machines.

**How it showed.** 13% to 27% of the pushes failed during the roll. Release 0.1.0 also rejects the keyed copy of a push that it has applied.

**Cause.** It cannot read a slot of format version 2, and has no idempotency keys.

**Fix.** None is possible in a later release for the second part, in which only 0.1.0 takes part. For the first, new instances would have to write
version 1, which lacks the observed slots and request IDs that keep a repeated push from undoing a rollback. That would trade clean refusals for lost
updates.

**Test.** `TestInstanceOfFormat1AcceptsPushesDuringAnUpgrade` is expected to fail. `TestRollingUpgradeLosesNoAcknowledgedPush` shows that nothing is
lost.

**Notes.** The record of the first run, with its 64 unexplained violations, was not examined again.
