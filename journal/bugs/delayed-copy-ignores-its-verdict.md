# A delayed copy of an applied lifecycle call reported that nothing was applied

**Found by** a developer (a model), with seed 586 of the simulation.

**Symptom.** A keyed deletion was accepted, and a push took the name again. A stalled copy of the deletion then failed with "outcome unknown: ... nothing was applied".
It changed nothing. The API replaced that text, and answered 504 without saying that the key had been decided.

**Cause.** [The check for delayed retries](paused-retry-applies-twice.md) runs before the lookup of the key, and only rejections were compared with earlier copies afterwards.

**Fix.** A keyed creation, deletion, restoration, fork, rename or change of settings that fails a delay check looks up its key in fresh state, and gets the same answer as any
other copy. The refusal is not recorded, so a retry of an undecided key can be applied. The refusal's text now speaks of "this attempt" only.
Delayed merges and ref restorations keep their documented 504, whose message says that another copy may be applied.

**Test.** `TestStalledKeyedCallReportsWhetherItsKeyWasDecided`.

**Cost.** One fresh read of the state and the lookup of the key, only for a keyed call that is refused as delayed.
