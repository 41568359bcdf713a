# The reservation of a dead merge blocked its branch after a backward step of the store's clock

**Found by** an independent model test of clocks.

**Symptom.** An instance died with a reservation, and the store's clock stepped back by an hour. The first write to the branch waited 10 s, and every later one an hour.

**Cause.** The monotonic deadline of a push was the reservation's expiry minus the time of the newest slot, which included the step once any slot followed it.

**Fix.** A push that has waited 10 s for one renewal reads its lifetime from the log. If the last 64 slots lack it, it assumes 30 s.
The instance remembers the renewals that it has seen expire, because the state keeps them until its time passes their expiry. No rule of the log changed.

**Wrong guess.** The first version of the test passed without the fix: it pushed through an ingester with the system clock.

**Test.** `TestReservationWithoutRenewalsEndsAfterABackwardStepOfTheStoreClock`.

**Cost.** Up to 64 GETs for a push that waits over 10 s for a renewal. After a step, the first writes on each instance wait 10 s, or 30 s in a busy repository.
A live holder that sends no renewal for 30 s and 64 slots can lose an attempt.
