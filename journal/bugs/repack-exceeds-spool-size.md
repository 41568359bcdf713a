# A background repack exceeded `--spool-size`

- **Found by** the operator tester (a model).
- **Symptom.** With `--spool-size 16MiB`, 100 pushes of 600 KB made a repack hold 124 MiB of temporary files.
- **Cause.** Merges were limited only by their object count. `Reserve` reduced their request to a tenant's share, and the lease ended before the output was uploaded.
- **Fix.** The planners also limit a group, and each pack of a pruning, to half of that share, and the output keeps its lease until it is closed. A clone pack above the share [is generated twice](packs-above-spool-size.md).
- **Test.** `TestPlannedMergesFitTheSpool`, `TestPruningWritesPacksThatFitTheSpool`, `TestOutputIsChargedToTheSpoolUntilItIsClosed`, `TestRegeneratedPackIsReadWithinItsWindowAndItsPassLimit`.
- **One larger pack,** which only `packlog repo import` stores, cannot be split, and at first still ran beyond the limit: refusing its job would have failed every collection.
  Settling now skips it with a warning, settles the others, and leaves it to `packlog gc` (`TestSweepsLeavePackThatExceedsTheSpoolToTheCommand`).
  Until then it has no bitmaps, and each sweep visits its repository.
- **Cost.** With the default of 16 GiB, instances leave a repository above 5.25 GiB in several packs.
