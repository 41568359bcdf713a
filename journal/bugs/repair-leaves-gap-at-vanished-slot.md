# `repair` left a gap at a slot that was lost while it ran

**Found by** the simulation, in 9 of 5,000 seeds with `minio` or `unknown`, and 1 of 4,000 with `generic`. Later repairs failed, or an acknowledged push was lost.

**Cause.** The slot was listed, and absent when it was read. It counted as damaged, and a damaged slot gets no placeholder. After the reset, a writer that was still at the slot before it could commit into the gap.
The slower slots of `minio` make the simulated loss meet a running repair more often.

**Fix.** Before the reset, `repair` reads each damaged slot again, and fills one that is absent. The next 13,000 seeds had no such failure.

**Test.** `TestRepairFillsAListedSlotThatTheStoreThenLoses`.

**Cost.** None: that read already existed.
