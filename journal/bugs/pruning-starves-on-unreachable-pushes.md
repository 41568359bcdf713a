# A pruning never ended while new packs had unreachable objects

**Found by** an independent model test of maintenance, once at 24 squash merges a second, and then reproduced in a Go test.

**Symptom.** `gc NAME` and `purge --all-unreachable` exited with 1 after 8 attempts.

**Cause.** Each attempt also selected the newest packs, which compaction merged before the plan could commit.

**Fix.** From its second attempt on, a pruning keeps the unoptimized packs whose objects were all added after it began, with everything that those reach. That only retains more, as the rescue of a concurrent push does.
A purge still searches for its own objects afterwards.

**Wrong guess.** Keeping every later pack also kept the segments that a concurrent split had added, which hold old objects.

**Test.** `TestPruningEndsWhileEveryNewPackHasUnreachableObjects`.

**Cost.** Those objects stay until a later pruning.

## Pushes of a few hundred bytes

**Symptom.** At 44 such pushes a second, `purge --all-unreachable` still exited with 1 after 8 attempts. At 103 a second, `purge --object` did so after 64, although its object was gone.

**Cause.** A small pack that mixes earlier and later objects is merged again after every 7 pushes, until it has 128 KiB. A purge of one object also drops every blob that no commit reaches, so each new pack was an input.

**Fix.** `gc NAME` and a purge do not count an attempt in which that pack has grown, which ends at 128 KiB. A purge of single objects ends once no live pack has them; no live object can then refer to them either.
All 9 purges beside 49 to 106 pushes a second then exited with 0.

**Rejected, and not built.** Condemning the pack before the plan would stop its merges, but concurrent pushes could then not rely on the tips in it.

**Wrong guess.** The first load also failed in fewer attempts. Its pushes stored the same unreachable blob again and again, so that exit code was true.

**Test.** The cases of 16 bytes in the test above, which replace an expected failure, and `TestPurgeOfOneObjectEndsWithItsRemovalWhileEveryNewPackHasAnUnreachableBlob`.

**Cost.** Such a command may take more attempts, each with a record under `purges/`: about 100 at worst with packs of 200 bytes (calculated), and at most 8 in those runs. Sweeps are unchanged.
