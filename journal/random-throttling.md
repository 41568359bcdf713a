# Random throttling and the rate limit of a log

## Problem

`mixed` answers 0.5% of the store's requests with 503 `SlowDown`. [On separate machines](object-layer-on-separate-machines.md) a sync of the busiest repository took 145 ms at p50 and 280 at p90, with R at 75.
On one machine, each instance's median jumped from 75 to 130-150 ms at a random time, and mostly stayed there: it exceeded 100 ms in 123 of 190 intervals of 10 s.

Two throttled probes within eight put a reader in its rate-limited mode for a minute. It then starts a sync only every 2 R, and hedges no paced slot. With 100 probes a second, chance supplies such a pair every 50 s.

## Options

| Option | Result |
|---|---|
| Always require four | [Tried earlier](store-hedging.md#random-throttling-of-probes): at a real quota, the push p99 rose to as much as 5 s. |
| A period that starts short and grows when it recurs | By calculation, a reader is still in that mode for 13% of the time. Not built. |
| Compare with the throttled share of other prefixes | A quota may be the whole bucket's. Not built. |
| **Require four only after three isolated throttled probes** | Chosen. Random throttling has 25 isolated probes for each pair, while the onset of a quota has none. A single throttled probe then also no longer narrows the probes. |

## Results

`mixed --scale 0.05 --instances 10`, the busiest repository alone, had a median sync above 100 ms in 17 of 130 intervals afterwards. Those were on two instances, whose first pair preceded the third isolated probe.
That run had a smaller repository and small pushes, and forgot the isolated probes after one minute. They are now kept for five, because a rate-limited reader sends few probes.

`commitload` with three seeds. The quota is that of the log's reads, on 50 instances with 30 pushes and 250 clones a second.

| Push p50; p99, in R | Before | After |
|---|---|---|
| 50 pushes a second on 10 instances, 1% slow requests | 4.3; 6.75 | 4.3; 6.75 |
| The same with 0.5% random throttling | 4.8; 8.03 | 4.6; 7.56 |
| A quota of 1,400 | 4.8; 7.28 | 4.8; 7.30 |
| The same with random throttling | 5.1; 7.93 | 5.0; 7.69 |
| A quota of 1,000, with the profile `aws` | 4.9; 7.92 | 4.9; 7.93 |
| [The known overload](bugs/ref-listings-delay-pushes.md), at a quota of 400 | 91; 484 | 112; 478 |

`watchers --throttle`, which rejected the first option, was not run again.

## What remains

The process also omits its speculative reads for 10 s after [any throttled read](reads-at-the-quota.md), so random throttling keeps it in that mode. That is presumably the rest of the second row.
A fleet that stays just below a bucket's quota has about 1% of its reads throttled, so the same rule would end the mode there too.
