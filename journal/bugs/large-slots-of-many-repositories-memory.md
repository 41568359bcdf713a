# Pushes of many refs to many repositories take another instance past its memory limit (open)

- **Found by** a review of [an earlier fix](manifest-memory.md), and then reproduced (both by models).
- **Symptom.** An instance with a limit of 256 MiB served small pushes to 24 repositories, while another received two pushes of 30,000 refs for each. The first reached 403 MiB; with 4 repositories, 155 MiB.
- **Cause.** The bound on a combiner's large manifests was per repository. And no instance reserves memory to apply a slot that another wrote.
- **Partial fix.** All combiners of an instance hold 8 MiB of large manifests together. The peaks were 281 and 284 MiB.
- **What failed.** Also decoding one large slot at a time: 253 and 294 MiB.
  Adopting no large manifest gave 188 MiB in one run, and was then built for those above 256 KiB. It peaked at 295 MiB with 24 repositories and at 245 with 60, against 245 and 357 without it.
  And a large push never won a slot against the combiner: `TestSmallPushesDoNotStarveALargeManifest` timed out.
  Reserving working memory, 16 times the stored size, before a large slot is decoded and applied: 260 to 355 MiB in five runs with 24 repositories, against 250 to 355 without it.
  Decoding and applying one large slot at a time in the whole process: 312 to 363 MiB in four runs, and the slowest small push took up to 4.7 s in place of 2.3.
- **Why.** Three quarters of the live heap were refs that slots had changed since the loaded table, not manifests. An instance needs those to decide its own next push, whoever wrote the slot.
- **Test.** `TestQueuesOfOneClientShareALimitOnLargeManifests`; `TestCommitWaitsForTheMemoryOfLargeSlotsOfOtherInstances` is an expected failure.
- **Cost.** A push of many refs may wait for those of other repositories, or until its own instance commits it.
