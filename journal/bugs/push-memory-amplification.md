# A valid push of 300 KB held 1,300 MiB

- **Found by** the push tester (a model).
- **Symptom.** Each tiny tree that was a delta on a wide one added 640 KB. Deltas on a commit with 80,000 parents had the same effect.
- **Cause.** The depth check kept every subtree entry that a delta removes, and the graph every parent.
- **Fix.** A tree of less than half its base's size is recorded by itself, and what remains is [charged](push-references-memory.md).
  The first fix limited a pack to 50,000 parents and 4 more for each object, which refused valid pushes and imports that the documented limits allow.
  Now each parent after a commit's fourth is charged, in the push and in the walks that reserve their memory, and a change list keeps only the parents that it compares.
- **Test.** `TestSmallDeltasOnWideTreeNeedLittleMemory`, `TestPushReservesMemoryForItsParents` and `TestWalkReservesMemoryForManyParents`.
- **Cost.** None for real histories, which have less than one parent per object.
- **Measured.** 270 crafted commits of 20,000 parents each, at a limit of 256 MiB. Under the fixed limit, 135 pushes of them reached 759 MiB, and a clone 3,059 MiB.
  Now 30 pushes, their repacks and a clone peak at 183 to 241 MiB, and walks over all parents are refused as too large. One of four runs, which ended with a refused push, reached 311 MiB.
- **That excess** repeated at 274 and 276 MiB, with under 128 MiB live: a repack parsed a commit again for each reference to it, and outran the collector. `ReadAll` now reads each commit once
  (`TestReadAllDecodesARepeatedCommitOnce`), and four runs peak at 173 to 194 MiB. Not caching such commits gave 253 MiB and a far slower repack.
  Larger histories needed [a bound on the commit graph](commit-graph-parents-memory.md).
