# A slow combiner is sometimes replaced later than its test allows (open)

**Found by** CI, once, and then by running other seeds. In "10 times slower" of `TestFailedOrSlowCombinerIsReplaced`, the p99 of a commit must stay below 10 round trips (R). No push fails.

| Version | Seeds | Median, R | Worst, R | Seeds above 10 R |
|---|---:|---:|---:|---:|
| 0.2.0 | 400 | 7.2 | 12.7 | 1 |
| Now | 200 | 8.0 | 14.8 | 4 |
| With the attempt below | 200 | 8.0 | 10.6 | 4 |

**Causes.** In all four seeds the slow combiner's late slot still beats the first takeover. In the two worst, a new push then takes the log for quiet, and its direct write beats the second, after which the followers wait
for another timeout. The higher median came, by bisection, with the [confirmation of the slots before a verdict](bug-lost-slots-under-busy-instance.md), which prevents lost pushes.

**Failed attempt.** A challenger that lost to such a direct write challenged again at once. That removed the two outliers, but as many seeds exceeded the limit. It was not kept.

**Effect on CI.** CI runs seed 1 on one thread, so only a preemption draws another sample. Of 100 runs on a busy machine, all gave 7.19 R. With eight processes on one core, 193 of 200 did, and the others 6.3 R.
If each diverging run were a new seed, 1 run in 1,400 would fail on such a core. A change to the commit path draws a new sample, which fails in about 1 of 50 cases, and then in nearly every run.

**Test.** `TestSlowCombinerIsReplacedInTimeOnEverySeed`, an intermittent expected failure. The limit is unchanged.
