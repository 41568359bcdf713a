# A stalled push observed a later change, by a store clock without samples

**Found by** the simulation: seed 27, in about one run of ten under the race detector.

**Symptom.** A push that had stalled for minutes applied after another push had deleted its ref.

**Cause.** Without a sample of the store's clock, the instance compared the slot's modification time with its own clock. That was days ahead, and the slot's writer days behind.

**Fix.** Without a sample, such a change counts as unordered if its timestamp and its modification time differ by over 3 s.
Refusing every such change failed `TestStalledPushConflictsOnlyWithChangesAfterItsArrival`, whose clocks agree.

**Test.** `TestStalledPushObservesAChangeOnlyWithASampleOfTheStoreClock`.

**Cost.** None on a store that sends a `Date` header.
