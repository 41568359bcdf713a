# A push to a new branch was rejected as stale across a repair

**Found by** the simulation, whose check was then changed to excuse it, and by a model's review of such changes.

**Cause.** A slot whose content `repair` could not rebuild counted as a conflict with every write that had observed an earlier one.

**Fix.** The write fails like a late one, with an error that allows a retry, which observes a later slot. Only a client that states its observed slot still gets `stale`, because no retry could succeed.
The simulation again excuses no rejection.

**Test.** `TestLostHistoryIsAConflictOnlyAfterAStatedSlot`, and the simulation's check `not-refused`.

**Cost.** None.
