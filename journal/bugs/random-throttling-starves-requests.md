# Random throttling beside event streams delayed requests for minutes (partly open)

**Found by** an independent model test of store faults. The store throttled a quarter of the reads at random. Beside 20 event streams, 139-163 of 520 ref listings waited over 60 s.

**Cause.** The admission rate has its equilibrium at that share, and so stays where the onset left it. The [detector of futile limits](../store-overload.md#throttling-that-ignores-the-load) waits for the answered reads to fall,
and the streams' polls keep them constant.

**First fix.** A limit is also futile if an instance has over 80 answered reads for each admission, twice those of a push. With 20 pollers in the model, the longest wait fell from 143 s to 26 s.

**What remained.** The reproduction has 52 to 70 reads per admission, and still failed: 137 of 520 requests waited over 60 s. A lower threshold would be within the noise of a large fleet under a real overload.

**Failed attempt.** Admitting all new requests after 30 s of deferrals, and twice as late after each proof of an overload, bounded the wait at 53 s. But in one of three runs each, a real overload lost a fifth of its minimum goodput
(15.6 pushes a second, limit 20), and a large fleet's p90 after it was 5.1 s (limit 2). From the throttled share alone, an instance cannot tell the two cases apart without overloading the store.

**The bug was wider.** Over 200 s in the model, requests waited for the whole fault at shares of 20% and 25% even without streams, at every share from 20% to 45% beside two pollers, and for up to 198 s at 15%.

**Second fix.** The two cases need not be told apart, if the treatment is harmless to an overload. Between 10 and 20 s after a backlog began, the controller starts to subtract a baseline from the throttled share:
its minimum since then, averaged over 5 s, and at most 45%. Under random throttling nothing is left, so the rate grows and the backlog drains. In a real overload the share rises once, from 25% to at most about 50%,
and the quota stays saturated. Unlike the learned baseline of [an earlier attempt](../store-overload.md#throttling-that-ignores-the-load), a minimum cannot follow the load that it admits. While reads queue for 2 s, it falls again at the same speed.

Longest wait in seconds, for 0 to 4 pollers and 1 to 10 pushes a second; two or three runs of each:

| Variant | 15% | 25% | 35% | 50% | Real overloads |
|---|---:|---:|---:|---:|---|
| Before | 198 | 212 | 214 | 212 | |
| A fixed baseline of 25% | 39 | 62 | 186 | 214 | Goodput kept |
| A fixed baseline of 35% | 57 | 71 | 98 | 203 | Goodput fell to 72%; p90 of up to 27 s afterwards |
| The minimum, up to 40% | 41 | 64 | 86 | 184 | Goodput kept |
| Also a growing rate whenever no excess is left | 37 | 38 | 60 | 198 | p99 of 20 s after an overload of 10 s |
| The minimum, up to 50%, paused while the detector counts | 43 | 76 | 111 | 158 | Goodput kept |
| **The minimum, up to 45%; the backlog gets at least the rate of new requests** | 34 | 41 | 56 | 76 | Goodput at least 84% |

**A regression of that fix.** At a share of 50%, the baseline raised the reads before the detector had seen three periods. The backlog then drained slowly, until a read queued by chance, and 4 of 250 runs of
`TestRandomThrottlingOfAnyShareStopsDelayingAdmissions` failed. Lowering the baseline gradually after such a read, instead of resetting it, did not help (13 of 1,000). Counting every period with a baseline above 33% as futile did,
but a sevenfold overload then fell to 68% of its goodput. Now only such a period without a deferral counts. The lowest goodput of 400 runs is 9.9 (limit 8).

**A second regression,** found by a model that read the change. Two runs per cell had been too few: at 40% without streams, 25 of 30 runs waited over a minute, up to 101 s. With few reads the minimum was 30%,
so the rule above did not apply, and the excess of 10% slowed the drain. The rule now applies above 25%. Of 300 runs at 30-50%, 4 then waited over a minute, all at 45% and at most 64 s. That remains open.

**Cost.** While the backlog of a long real overload drains, more reads are throttled, and an instance with a lower baseline than the others defers new requests. After overloads of three times the quota for 30 to 120 s, the p99 of the following minute
exceeded 3 s in 8 of 56 runs (at most 39 s), against 3 of 56 (14 s), and its median rose from 0.8 to 1.0 s. After seven times the quota for 50 s, it did in 10 of 14 runs (49 s), against 4 of 14 (33 s).
Random throttling of 40-50% without streams, which the detector used to end after 25-47 s, now takes up to 64 s. In 250 runs of a threefold overload of 10 instances, the lowest goodput was 82% of the quota; in 28 runs before, 96%.
In one traced dip, an instance mistook its limit for futile, and the share, already at 50%, reached the 60% at which reads queue.

**That dip** has [its own fix](overload-looks-futile-after-baseline.md).

**Also open: a share that rises.** The baseline is a minimum, so it does not follow a share that rises during the backlog. After a step from 15% to 35%, requests waited for 130-240 s of a fault of 240 s.
A sudden onset at 35% did the same in about one run of eight, because the first estimate includes reads from before it.

| Failed attempt, from 30 s after the backlog began | Longest wait after that step | Why it failed |
|---|---:|---|
| The excess share is at most 2.5 times the share above 40% | 44 s | The equilibrium moves to 50%. A step from 25% to 50% then waited for a median of 240 s instead of 100, and a sudden onset at 50% for up to 227 s instead of 85. |
| The baseline follows the average of 5 s while that is below 40% | 45 s | After a real threefold overload of 60 s, the median p99 of the next minute rose from 1.2 to 16 s, in 32 runs each |

**Test.** `TestUnderestimatedBaselineDoesNotProlongTheBacklog`, `TestRandomThrottlingBesideManyEventStreamsDelaysNoRequestForAMinute` and `TestRandomThrottlingBesideFewEventStreamsDelaysNoRequestForAMinute`.
`TestRandomThrottlingOfNearlyHalfOfTheReadsDelaysNoRequestForAMinute` and `TestRisingShareOfRandomThrottlingDelaysNoRequestForAMinute` are expected failures. So is `TestOverloadOfAVeryLargeFleetKeepsGoodput`, for the opposite mistake: a real overload that looks futile.
