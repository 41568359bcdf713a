# `repair` searched for many minutes

**Found by.** The operator tester (a model).

**How it showed.** With 20 lost slots of a burst and one lost upload, `repair` took 597 s to refuse.

**Cause.** It replayed the rest of the log for each candidate and slot, without a bound.

**Fix.** The evidence now gives the first order, which for a burst is the result. The search moves unconfirmed operations first, ends a replay once it
is worse than the best, and stops after a fixed number of replayed operations. The whole case, with its 1,500 pushes, now takes 19 s.

**Test.** `TestRepairOfABurstEndsInBoundedTime`.

**Notes.** A first bound of 4 million steps still took over 80 s on a loaded machine, partly because it did not count the packs that each slot copies.
