# A pruning never ended while new packs had unreachable objects

**Found by** an independent model test of maintenance, once at 24 squash merges a second, and then reproduced in a Go test.

**Symptom.** `gc NAME` and `purge --all-unreachable` exited with 1 after 8 attempts.

**Cause.** Each attempt also selected the newest packs, which compaction merged before the plan could commit.

**Fix.** From its second attempt on, a pruning keeps the unoptimized packs whose objects were all added after it began, with everything that those reach. That only retains more, as the rescue of a concurrent push does.
A purge still searches for its own objects afterwards.

**Wrong guess.** Keeping every later pack also kept the segments that a concurrent split had added, which hold old objects.

**Limit.** A small pack that mixes earlier and later objects is merged again until it has 128 KiB. With pushes of a few hundred bytes, that can outlast the attempts; the command then fails as before, and can be repeated.

**Test.** `TestPruningEndsWhileEveryNewPackHasUnreachableObjects`. `TestPruningEndsWhileEveryTinyPackHasUnreachableObjects` is expected to fail.

**Cost.** Those objects stay until a later pruning.
