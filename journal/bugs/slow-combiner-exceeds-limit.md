# A slow combiner is sometimes replaced later than its test allows

**Found by** CI, once, and then by running other seeds. In "10 times slower" of `TestFailedOrSlowCombinerIsReplaced`, the p99 of a commit must stay below 10 round trips (R). No push fails.

| Version | Seeds | Median, R | Worst, R | Seeds above 10 R |
|---|---:|---:|---:|---:|
| 0.2.0 | 400 | 7.2 | 12.7 | 1 |
| 0.3.0 | 200 | 8.0 | 14.8 | 4 |
| With the attempt below | 200 | 8.0 | 10.6 | 4 |
| [Early confirmation](../verdict-confirmation.md), and [contenders that catch up first](../burst-onset.md#a-second-pass-for-040) | 120 | 7.5 | 10.3 | 2 |
| With the fix below | 120 | 7.0 | 9.3 | 0 |

**Causes.** In all four seeds the slow combiner's late slot still beats the first takeover. In the two worst, a new push then takes the log for quiet, and its direct write beats the second, after which the followers wait
for another timeout. The higher median came, by bisection, with the [confirmation of the slots before a verdict](lost-slots-under-busy-instance.md), which prevents lost pushes.

**Failed attempt.** A challenger that lost to such a direct write challenged again at once. That removed the two outliers, but as many seeds exceeded the limit. It was not kept.

**Fix.** A challenger lists the recent uploads beside its takeover, so its first batch follows one round trip sooner, whether it wins or loses to the late slot. After a crash of the combiner,
the p99 of one seed fell from 9.4 to 7.8 R. Challengers do not list in a crowd, under pacing, after another takeover or on MinIO. On an [overloaded store](../slow-store-feedback.md) the p99 rose by 2 to 6%.

**Test.** `TestSlowCombinerIsReplacedInTimeOnEverySeed`. The limit is unchanged.
