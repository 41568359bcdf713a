# A thin pack was refused after one of its own delta bases was pruned

- **Found by** the collect tester (a model).
- **Symptom.** An instance with older cached state answered "delta base ... is no longer in the repository" for an object that the pack held.
- **Cause.** `checkBasesExist` required every base that the cached state had supplied.
- **Fix.** If one is absent, the pack is indexed again on the newer state. Exempting the bases that the pack also holds would be unsafe: a delta of an object against itself would bring back purged content.
- **Test.** `TestThinPackMayHoldItsOwnPrunedDeltaBase`, with both orders of the entries.
- **Cost.** A second indexing, only in that case.
