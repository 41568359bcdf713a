# The committer woke every 12 ms while all its requests were stalled

**Found by** CI: under the race detector, simulation seed 43 ran into the timeout. That happened in 3 of about 180 runs of the seed.

**Cause.** The policy set a timer for each round of probes, also when that round would send nothing. A simulated pause of days then needs
tens of millions of wakeups. On a server the cost was one timer per interval, until the requests timed out.

**A failed fix.** The prober first predicted whether a round would send a probe, and set no timer otherwise. The prediction missed a combiner
that is two slots behind, and every other timer of the policy would have needed its own.

**A second failed fix.** The driver lengthened its wait with the time in which only deadlines had passed. A new committer first inherited that time
from the last one (seed 85). Then probes of slots that were already read, which end without a request, restarted it in every round (seed 11,158).

**Fix.** A wait lasts at least 1/256 of the age of the newest action in flight, in every role. That needs no state. A stall of 30 days
takes fewer than 4,000 wakeups, and one of 3 s changes no wait of 12 ms. The prediction is deleted.
The same bound applies to a waiting write that repeats a failed sync, which did so every second (seed 194).

**Test.** `TestWakeupsGrowWithTheLogarithmOfAStall`.
