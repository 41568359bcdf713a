# After a repair, pushes waited for a replay of the whole log

**Found by** a tester of the fixes (a model). It is a regression of the [comparison after a repair](first-write-after-repair-uses-old-state.md).

**How it showed.** `repair` rebuilt slot 2 of 4,000 under running instances. A push on each took 8 to 10 s.

**Cause.** Every repair deleted the checkpoints and stored a marker, even if it changed no state. Each instance then replayed the log.

**Fix.** If it rebuilt one slot that a checkpoint covers, `repair` replays the log itself. If every checkpoint matches byte for byte, it keeps them and stores no marker.

**What remains.** Any other repair is followed by a replay on each instance, as a restore is. With several rebuilt slots, equal checkpoints do not prove that the states between those slots are unchanged.

**Test.** `TestRepairThatPreservesTheCheckpointsCausesNoReplay`. `TestFirstRequestAfterARepairOfTwoSlotsDoesNotReplayTheLog` is expected to fail.

**Cost.** Such a repair reads every slot once more.
