# `repair` could not rebuild a slot whose time was in the state

**Found by** the test that rebuilds each slot of the released fixtures, with the fixture of 0.5.0. That release fails too.

**Symptom.** `repair` refused a lost slot that had set ref rules, although it had the upload, and offered only `--force`.

**Cause.** A rebuilt slot gets the time of the next one. The settings hold the time of the last change of the rules, and `repair` compared them with a later checkpoint.

**The kind.** Six values of the state come from a slot's time. The times of a creation, a pin, a ref and a lease are neither compared nor decide a verdict.
The sixth does: a rebuilt claim of a layer seemed to outlast its takeover, which made the next slot a contradiction.

**Fix.** The slot gets its exact time if a checkpoint has that as the time of the rules, and the comparison omits it, since a later change of other settings hides which slot it was. An accepted takeover is no contradiction, also for `verify`, if only the age of the claim speaks against it.

**Test.** `TestRepairRebuildsASlotWhoseTimeIsInTheState`.
