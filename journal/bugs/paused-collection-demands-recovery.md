# A collection that was paused across an erasure asked for `recover`

**Found by** an independent model test of the life cycle of names.

**Symptom.** `gc` of the old name of a renamed repository failed with "as in a copy of a bucket" on an intact bucket.

**Cause.** It compared the pin in a state from before the pause with the erased log of the new name.

**Fix.** It confirms the pin on a fresh state.

**Test.** `TestCollectionThatIsPausedAcrossAnErasureNeedsNoRecovery`.

**Cost.** None.
