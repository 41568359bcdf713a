# A refused merge copied its fork's history into the next repository of the name

**Found by** an independent model test of the core.

**Symptom.** A repository was deleted, and its name used again. The copy of a keyed merge from its fork then got 504, and a merge with an observed slot 409. Both had stored the fork's history, with the files of the deleted repository, in the new one, where every reader got them by ID. Release 0.4.0 does the same.

**Cause.** The resolution of the sources copies that history, and preceded both the check of the observed slot and the lookup of the key.

**Fix.** A call with a source in a fork first checks that no deletion follows its observed slot or its arrival, also in a dry run. A keyed one copies nothing once a first copy is stored, because that has copied its own sources.

**Wrong guess.** That the lookup could precede the whole resolution. It then delayed the first read of the fork, and `TestSourceThatItsForkWithdrawsIsNotMerged` showed that a rewrite during that delay was merged.

**Test.** `TestMergeForADeletedRepositoryCopiesNothingIntoTheNextOne` and `TestCopyOfAKeyedMergeCopiesNothingFromItsFork`.

**Cost.** A keyed merge takes one more GET for each fork among its sources, in one round trip. A late dry run with such a source can be refused like a merge.
