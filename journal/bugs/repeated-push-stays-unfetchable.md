# After the loss of a pack, a push of the same objects stayed unfetchable

- **Found by** the third operator tester (a model).
- **Symptom.** The owner pushed the branch of a lost pack again and got `ok`, but clones failed. `gc` and `verify` failed for ever, also once no ref needed the pack.
- **Cause.** A read used the first pack that may hold an object, and no other copy. A pruning read every live pack.
- **Fix.** A read that finds a live pack missing, truncated or corrupted moves it to the end of its search order, and tries again. `gc NAME` plans its pruning again without such a pack,
  and drops it by the usual `Condemn` and `Retire`, if the other packs hold the history of every ref and of every retained ref value. It records the pack for a later purge.
- **Rejected.** Leaving the pack out of a read: its objects would then be reported as absent. Dropping it in a sweep: the operator may want to restore it.
- **Forks.** The first fix missed an inherited pack whose content alone was corrupted, because `gc` read only its index. `gc NAME --retention 0s` now reads the inherited packs
  of a repository that has a pack of its own. It only warns of a damaged one that is still needed, so a purge does not fail.
- **Test.** `TestRepeatedPushReplacesAnUnreadablePack`, `TestCollectionDropsAnUnreadablePackOnlyIfNothingNeedsIt`.
- **Cost.** With intact packs, only that read. Until the pack is dropped, each request that reaches it fails one read and syncs once more.
- **A regression of the first fix,** found by the fifteenth tester of changes (a model): the graph of a new pack skipped the first unreadable packs in its search (`TestPrependPackKeepsEveryGroupSearchable`).
