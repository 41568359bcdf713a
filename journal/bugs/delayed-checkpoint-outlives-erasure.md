# A checkpoint that the network delayed outlived an erasure for good

**Found by** an independent model test of outages.

**Symptom.** The PUT of `latest` arrived after `erase-logs`, and its ref names were still there after 30 days of sweeps.

**Cause.** No collection deleted or replaced `latest` of a deleted repository.

**Fix.** The erasure leaves a marker that is due after an hour, and a collection of an erased log deletes every checkpoint from before the erasure.

**Test.** `TestSweepDeletesACheckpointThatWasDelayedPastAnErasure`.

**Cost.** One listing and one read per collection of a log that was ever erased.
