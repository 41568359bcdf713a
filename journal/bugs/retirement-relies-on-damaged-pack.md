# The retirement of condemned packs relied on a damaged pack

- **Found by** a developer (a model), who read the code after [the same mistake in the plan](pruning-relies-on-damaged-newer-pack.md).
- **Symptom.** The only intact copy of an object was deleted in three cases: a push during the pruning stored it again, and that pack was damaged; a pruning was resumed
  after its other copy was damaged; or `gc` dropped a damaged pack, and the second pack with the same objects was damaged elsewhere. A resumed pruning also failed for ever beside a lost pack.
- **Cause.** `listRescuedObjects` copied only the objects that no index of an uncondemned pack listed.
- **Fix.** For each object that a ref needs and the plan has not covered, the other packs that hold it are read from the store, newest first. Without an intact one it is copied,
  and if that fails, the packs stay condemned until the refs are pushed again or deleted. `gc NAME` resumes without the packs that it has found unreadable.
- **Tests.** `TestPruningKeepsAnObjectThatAConcurrentPushStoresDamaged`, `TestResumedPruningKeepsAnObjectWhoseOtherCopyIsUnreadable`, `TestCollectionKeepsADamagedPackWithTheOnlyIntactCopyOfAnObject`.
- **Rejected.** The same check for what only unreachable objects refer to: with two damaged copies, no deletion of refs could end the pruning.
- **Elsewhere (from the code).** The copy of inherited packs takes every object, and merges read each input whole. No output is read back after its upload.
- **Cost.** None in an ordinary pruning. A resumed one, or one that drops a damaged pack, reads the packs with the other copies whole.
