# A pure commit policy, near its floor

## Problem

The [former policy](commit-policy.md) was seven order-dependent cases over a clock and three mutexes. Most of its constants could be tripled with
no test failing. It [collapsed under overload](commit-collapse.md), timed writes by the latency of reads, and took 6.0 R at p99 from the upload to the verdict.

## Roofline

| Stage | Mean R |
|---|---:|
| The upload takes effect | 0.5 |
| The next listing, at intervals of R/4, and its reply | 0.6 |
| The slot in flight ends | 0.5 |
| The next slot takes effect | 0.5 |
| The next probe, at intervals of R/4, and its reply | 0.6 |
| **Sum** | **2.7** |

In virtual time the median is 2.85 R and the p99 4.0 R. On a real cluster they were 166 and 257 ms.

## Structure

`commitpolicy` maps an observation to the next action, with four roles and one tuning struct. Its text scenarios pin the actions, and a test
requires that doubling any parameter changes one of them. `internal/dev/commitload` runs the real log code under seeded load, and asserts p99 and request counts.

## What each change gains

Main job in virtual time, from the upload to the verdict; 12 to 14 seeds, pooled. A p99 repeats within about 0.1 R. Each row changes one thing in the final design.

| Variant | p50 R | p99 R | GETs per push, with clones | Kept |
|---|---:|---:|---:|---|
| Former policy | 4.14 | 6.00 | 34.6 | |
| **Final** | 2.89 | 4.03 | 33.5 | |
| Manifest in the body only | +1.03 | +1.22 | +6.3 | as a switch |
| First probe 0.3 R, not 0.6 R, before a slot is expected | +0.04 | +0.11 | -0.5 | no |
| Repeat probes also in the first R/2 after the upload | -0.03 | 0 | +1.5 | no |
| List every R/8 | -0.04 | 0 | 0, and 0.34 LISTs | no |
| That, and probe every R/6 | -0.12 | -0.18 | +3.9 | no |
| Probe every R/8 once a push has waited 1 R | -0.03 | -0.14 | +4.5 | no |
| Send each slot write twice | -0.11 | 0 to -0.15 | +2.0 | no |
| The same with `--store-latency s3` | -0.31 | -0.84 | +0.4 | yes |

Two copies of a write were expected to pay everywhere. With equal latencies they made the whole push slower, by 0.3 to 1.2 R at p99: slots came faster than
readers predict, and before the [tail](log-tail.md). They are sent only where a write takes 1.7 times as long as a read.

## The start of a burst

A contender's listing now holds the manifests, so it is the first batch: every contender with a complete listing proposes it at once, and starts to
list without waiting to learn whether it won. Ranks thin the contenders only if the listing is truncated. For the first 30 pushes of a burst, over 60 seeds:

| Variant | p99 R |
|---|---:|
| Contenders probe every R/2 | 4.97 |
| Every R/4 | 4.72 |
| That, and every direct write also lists | 4.61 |

The last row would cost every quiet push a LIST. While a direct write is in flight the interval went back to R/2, because the probes cost $1.40 per million quiet pushes.

## Unequal latencies

Reads, writes and listings each have their own estimate. Intervals use their mean over a commit, and timeouts the slowest. The main job's p99
from the upload, in ms; one seed each:

| GET, PUT, LIST in ms | Former policy | Now |
|---|---:|---:|
| `s3` | 461 | 273 |
| 15, 100, 50 | 2,731 | 273 |
| 2, 2, 2 | 57 | 20 |
| 2, 300, 2 | 3,638 | 751 |
| 2, 2, 300 | 3,726 | 327 |
| 300, 2, 2 | 8,296 | 1,316 |
| 300, 300, 300 | 2,198 | 1,266 |

With GETs of 300 ms and the rest at 2 ms, a combiner writes four slots per round trip, but pushers sized their windows for one, so uploads from an old view were decided
at the end of their window or announced again. Where a read takes over twice as long as a listing, they now count unseen slots by the combiner's listing interval.
The p99 of six seeds fell from 23.8 to 20.6 R. Repeated runs of the tests' seed gave 18.6-27.3 R before, and 19.0-20.5 R in 80 runs after.

## A slow combiner

[takeover-timing.md](takeover-timing.md) has the later changes to this section and the last one.

A combiner cannot be trusted to state its own timeouts: on a slow link it would state long ones. Followers grant at most 4 of their own round trips for the stated interval.
Only a takeover, or throttling, raises the timeouts, and a fast combiner halves them again with each slot. A combiner that crashes, or becomes ten
times slower, gives a p99 of 8.7 and 10.9 R from the upload. The former policy had 12.0 and 10.0 R.

## Probes in a crowd

Probing two slots every R/4 suits 30 waiting instances. With 200 it made 36,700 GETs in one second against a quota of 5,500, which then delayed advertisements.
Virtual time had missed it, because its quotas covered only uploads. An instance with three uploads, or that sees a slot of 30 decisions, now keeps one probe per slot in flight.

## Slow listings and slow manifests

On a store that serves 16 listings a second, one at a time, 50 pushes a second had a p99 of 36 R. The guess was the combiner's overlapping listings, but limiting
them to two gave 33 R. The contenders were the cause: each waited for its listing, so no slot named a combiner, so every new push listed too. A contender now takes over
after 1.5 R, and a takeover extends the timeouts by 8 R, not 2. That gave 19 R, against 35 R for the former policy.

Listings that take 2 s each caused needless takeovers in two ways. At the start, each takeover discarded the previous winner's listing. Later, the combiner computed
the followers' timeout from its own latencies, which included the slow listings, and so halved an extension that they still needed. They took over about every third slot,
and each such race cost a PUT per waiting instance. With 50 pushes a second on 50 instances, and the tests' seed:

| Variant | p99 R from the upload | PUTs per push | GETs per push |
|---|---:|---:|---:|
| Before | 103 | | |
| A combiner outlasts takeovers until its first listing ends | 53 | 1.62 | 30.1 |
| That, and it computes the followers' timeout from reads and writes only | 53 | 1.19 | 18.6 |

Six seeds give the same 53 R and 1.19 PUTs. The second change moves the p99 with serial listings from 19 to 20 R.

Manifests that fit no key remain the weak case, because a takeover repeats their reads. The tests' seed gives a p99 of 17 R with reads of 0.5 s, and drains five times the read quota in
11 s. Six seeds give 24 R, and 16.6 s at worst. The former policy had 15 R and 12.9 s on one seed, with twice the PUTs in the second case.
