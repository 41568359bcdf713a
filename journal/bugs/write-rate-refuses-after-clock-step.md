# A backward step of the store's clock refused writes below the rate (partly open)

**Found by** an independent model test of clocks.

**Symptom.** After a step of 150 s, 17 of 65 writes got 429, at 54 a minute under a limit of 60.

**Cause.** The writes met the tickets that had been claimed before the step.

**Fix.** If a listing shows that a ticket which is already due was stored over 30 s in the future, the write counts only on its instance, as when the store fails.
An instance also forgets a cursor from before the step. With only the first change, one write was still refused, when the clock reached that cursor.

**Rejected without an attempt.** Deleting such tickets rests on a guess about time. Tickets that are not yet due are no evidence: after a clock that was a month ahead, they would end the sharing for a month.

**A subject that was at its limit** claimed each ticket as it became due, which looks the same after the step, so it was refused for the size of the step.
A listing that finds no free ticket now also checks those of the next 2 minutes. Later ones stay no evidence.

**Open.** It is still refused in the last 35 s before the clock has passed its tickets. Their times are then at most 30 s in the future, like those of a store whose front end has a slower clock than its storage nodes, where the rate must stay shared.
`TestClientThatWasAtItsLimitIsNotRefusedAtTheEndOfABackwardStepOfTheStoreClock` is expected to fail. A step of 25 s, which was expected to show it, does not: instances then keep their own clocks.

**Test.** `TestClientThatWasAtItsLimitIsNotRefusedAfterABackwardStepOfTheStoreClock`, `TestClientWithinItsRateIsNotRefusedAfterABackwardStepOfTheStoreClock` and `TestWriteRateStaysSharedAfterTheCorrectionOfAFastStoreClock`.

**Cost.** For at most the size of the step, each instance applies the rate alone, and such a write sends one more LIST and logs a warning.
