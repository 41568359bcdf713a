# The committer woke every 12 ms while all its requests were stalled

**Found by** CI: under the race detector, simulation seed 43 ran into the timeout. That happened in 3 of about 180 runs of the seed.

**Cause.** The policy set a timer for each round of probes, also when that round would send nothing. A simulated pause of days then needs
tens of millions of wakeups. On a server the cost was one timer per interval, until the requests timed out.

**A failed fix.** The prober first predicted whether a round would send a probe, and set no timer otherwise. The prediction missed a combiner
that is two slots behind, and every other timer of the policy would have needed its own.

**Fix.** The driver's wait lasts at least 1/256 of the time in which only deadlines have passed, whatever the policy's role. A stall of 30 days
takes fewer than 4,000 wakeups, and one of 3 s changes no wait of 12 ms. The prediction is deleted. Seed 43 then passed 200 of 200 runs.

**Test.** `TestWakeupsGrowWithTheLogarithmOfAStall`.
