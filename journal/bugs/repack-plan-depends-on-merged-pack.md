# Instances could plan different repacks, and a test failed at random

**Found by** `TestPlannedMergesNeverConflict`, which draws new cases in each run, and failed for about one in 3,000.

**Symptom.** After a merge had committed, a running repack's group had one more pack. Two jobs could then have the same input. The log rejects the second, so only work was lost.

**Cause.** A repack took the oldest packs up to the first that did not fit a segment. That pack stayed outside the group, and once a merge had removed it, the group extended past it.

**Fix.** A repack ends once it has no room for an eighth of a segment, and a larger pack is no input of a merge. Its end then depends only on its own packs, or on one that only a later repack removes.

**Test.** `TestRemovalOfAMergeDoesNotExtendARepack`, `TestRemovalOfARepackCompletesNoMergeInAnEarlierSlot`. The random test passed 180,000 cases.

**Wrong guess.** That the cause was a size class which exceeded a segment, and waited. That rule also depended on other packs, and is replaced, but the test still failed.

**Cost.** A repack of a large backlog fills at least seven eighths of a segment, instead of all that fits.
