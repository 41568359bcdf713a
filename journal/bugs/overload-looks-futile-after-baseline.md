# A long overload lost goodput once its instances took their limits for futile

**Found by** a model that repeated `TestLongOverloadKeepsGoodputAndServesBacklog`. Its lowest goodput in 250 runs was 20.4 pushes a second, against a limit of 20 and a quota of 25.

**Cause.** [The baseline](random-throttling-starves-requests.md) raises the throttled share of a real overload from 25% to about 50%. An instance with a lower baseline than the others then admits almost nothing, but still reads for
the pushes that they admit. It took those reads for the polls of event streams, and its limit for futile. After 15 s it admitted everything, which pushed the next instances into the same state.

**Fix.** From the sixth period of deferrals on, that test is skipped while the share exceeds its minimum over those periods by an eighth: fewer admissions have evidently lowered it before.

| Variant | Lowest goodput | Runs | Longest wait under random throttling |
|---|---:|---:|---|
| Before | 20.7 | 740 | |
| Without that test | 23.6 | 200 | Beside 20 pollers, 140-230 s instead of 25-30 |
| Skipped above the baseline's own minimum | 23.7 | 100 | The same after a sudden onset, where that minimum is too low |
| The test for reads below the quota is skipped too | 24.5 | 100 | 140-250 s in most cases |
| Such periods count a quarter | | | 50-230 s in most cases |
| Skipped above the minimum of whole periods | 23.7 | 500 | After a dip in the first periods, up to 95 s instead of 24 |
| **The same, from the sixth period on** | 23.0 | 500 | Unchanged in 18 cases, within their variance |

**Very large fleets.** Skipping both tests raised the goodput of `TestOverloadOfAVeryLargeFleetKeepsGoodput` from 26 to 35 of 42 pushes a second. It is a failed attempt at that bug:
random throttling then starved requests for minutes, and in an overload of 150 s, 800 to 3,200 reads still failed.

**Cost.** Beside many event streams, random throttling that rises more than 25 s into a backlog is no longer recognized by the reads per admission.

**Test.** `TestFewAdmissionsAfterARiseOfTheShareAreNotFutile`.
