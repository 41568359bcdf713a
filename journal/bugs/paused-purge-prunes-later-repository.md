# A paused purge pruned a later repository

**Found by** the collect tester (a model).

**Symptom.** A purge was paused while its repository was deleted and the name reused. It then destroyed the former ref values of
the later repository.

**Cause.** The log rejected the pruning, but the retry planned a new one on the newest state, with the same zero retention.

**Fix.** A collection prunes only the repository with the `CreatedSlot` of its first state. See [the same mistake for
deletions](paused-purge-destroys-later-deletion.md).

**Test.** `TestPausedPurgeDoesNotApplyToALaterRepository`.

**Cost.** None.
