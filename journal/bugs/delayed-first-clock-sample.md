# A late write is refused if the first sample of the store's clock was delayed (open)

**Found by** the simulation: seed 5,015,941 with the profile `minio`, and [two earlier ones](../simulation.md).

**Symptom.** A Git LFS upload waited 8.4 s at a paused instance, and was refused for a deletion that had preceded it by 9 s. Nothing was applied, and a retry succeeds.

**Cause.** The pause began before the instance's first reply from the store. That reply dated the arrival only to between 6.7 s and 17.1 s on the store's clock, and the deletion was stamped 6.3 s, to within a second.
Later samples gave 14.6 s, but a slot counts as earlier only by both estimates, because the store's clock may have been stepped between them.
`serve` listens only after its probe, so a real instance needs a store that has delayed every reply since its start. The simulation's instances have no probe.

**What failed.** Using only the later estimate if the first is over 4 s wide and contains it. The seed and `TestLateWriteAppliesAfterAnOldRollbackDespiteADelayedFirstClockSample` then passed.
But a late push undid a rollback after a forward step of 8 s, which `TestLateWriteDoesNotUndoARollbackAfterADelayedFirstClockSampleAndAForwardStep` now shows. It was reverted.

**Why no fix exists.** A reply that is delayed by d gives the same samples and modification times as a request that is delayed by d, on a store whose clock is d behind and then steps forward.
The change precedes the write in the first run, and follows it in the second. Only the instances' wall clocks differ, and no slot may count as earlier by those. The checker was not widened.

**Test.** `TestLateWriteAppliesAfterAnOldRollbackDespiteADelayedFirstClockSample` is expected to fail.

**The checker.** Seeds 77,224 (`aws`) and 76,094 (`minio`) showed the same limit for a deletion and a fork: the only sample was 5.7 and 6.4 s old, and the changes preceded the arrivals by 4.7 and 4.8 s.
The checker was wrong. It allowed a push 10 s more until a prompt reply, and other writes nothing, although the manual and the server have one rule for all.
Each write now gets the measured delay of the instance's fastest sample, less the 1 s that the 4 s include. That is stricter for pushes, and unchanged for an instance with a prompt reply.
