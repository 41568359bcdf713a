# The requests of a push and a clone on a busy log

## Problem

The targets are 24 requests per push at 10 pushes a second, and 20,000 GETs for the burst among clones. Both are missed. Each request was attributed to its call
stack, with `GODEBUG=tracebackancestors=4` and a build overlay. All real runs here are single ones on a machine that was 58-98% busy.

## Ten pushes a second

`packlog-bench steady --duration 15s`, before the changes below:

| Requests per push | Random routing | Affinity |
|---|---:|---:|
| A follower's probes | 9.3 | 0 |
| The look-ahead during the upload | 3.5 | 0.2 |
| Two syncs | 5.1 | 5.2 |
| Checks for lost and damaged slots | 4.8 | 3.5 |
| Objects | 2.8 | 0.1 |
| Revocations | 2.0 | 0 |
| Writes, and listings of uploads | 4.3 | 3.9 |
| Total | 31.8 | 13.0 |

`commitload` at that rate, 16 seeds. The noise of a p99 is about 0.1 R.

| Change | GETs per push | From the upload: p50, p99 in R | Kept |
|---|---:|---|---|
| None | 17.0 | 3.18, 4.84 | |
| The look-ahead probes one slot, and syncs only if that exists and no combiner is active | 15.2 | 3.22, 4.78 | Yes |
| That, and no look-ahead beside a combiner | 15.3 | 3.25, 4.88 | No |
| The third row, and a combiner counts as active for 7 R, not 4 | 15.1 | 3.27, 5.03 | No |
| The third row, and no repeated probe for 3/4 of a listing interval | 14.2 | 3.43, 4.85 | No |
| The second row, and one round of probes in the first half of that interval | 14.6 | 3.27, 4.89 | No |
| No repeated probe at low rates (later code, from 14.8 and 3.29, 4.89) | 12.8 | 3.52, 5.33 | No |

Real runs then had 29.9, 29.6 and 35.6 requests per push at 1, 10 and 30 a second; the last ran at twice the injected latency.
The bottleneck is polling: a follower cannot know which slot holds its verdict, and each probe that it saves delays that verdict.

## The burst among clones

Of 26,000 GETs, 7,900 are the probes of the three syncs of each clone, 7,100 read objects, 3,400 are followers' probes, 1,700 read the
[last slot](bugs/warm-reader-serves-detached-slot.md), 1,500 the tail, and 1,400 are the probes of the pushes' syncs. In `burstmodel`, one or two runs each:

| Change | GETs | LISTs of the log | Why it was not kept |
|---|---:|---:|---|
| None | 23,300-24,000 | 2,000 | |
| Narrower probes of a busy log | 23,100 | 2,060 | The p90 of a depth-1 clone rises from 4.2 to 4.65 R |
| The tail from 2 R on, not 3 | 22,000 | 2,350 | `commitload` costs $33.2 per million pushes, from $32.1 |
| The tail from 1.5 R on | 20,100-21,500 | 2,700 | $34.0 |
| Capabilities from the cached state | 19,400 | 2,040 | It also saves a clone 1.1 R, but states the wrong object format after a name is reused |

## Many repositories

`busy --throttle-bucket` has a push p99 of 531 ms, within its 600, and 27.9 reads per push against 22. Slots are 18 of them. That run precedes the narrower look-ahead.

`fleet --repositories 3000` at 80 of each operation a second has a push p99 of 585 ms, and costs $46.1 per million pushes and creations. Of that, listings of
the log are $17.4, uploads and slots $10.3, the tail $3.4, the latest checkpoint $4.0 and hints $4.0. The workload creates its repositories within the minute before it
pushes, so nearly every push stores a tail. Five of seven sampled slow pushes go to the three busiest repositories, where the sync, the validation and the wait for a
combiner are sequential. At the default rates the shared machine collapsed, with this code and that before the [split](log-packages.md). A profile of the latter shows a quarter of all CPU time in the kernel's search for a free port.

## Single throttled requests

One throttled probe made a reader prefer the tail and defer syncs for a minute, so random 503 replies doubled the listings in `commitload`. That now takes two within 8 probes.

## A second attempt

Traces of `steady` showed two avoidable waits. The slowest pushes followed a gap in the traffic: the combiner had stopped, or was presumed to have, and up to eight instances raced for its role.
And every sync waited for the tail, whose read was [sent 0.2 R late](log-tail.md).

Each option by itself in `burstmodel`: 1,000 pushes at 10 a second on 100 instances, without checks for revocations. The rows with a name in bold have 8-12 seeds, and the others 4. The noise of a p99 is about 0.2 R.

| Option | p50, p90, p99 in R | Requests per push | Kept |
|---|---|---:|---|
| **None** | 6.03, 7.35, 9.46 | 27.8 | |
| **The tail is read without a delay** | 5.91, 7.28, 9.32 | 27.8 | Yes |
| A delay of 0.4 R | 6.23, 7.56, 9.20 | 27.6 | No |
| A warm instance probes the slot after a tail that precedes the listing, as a cold one does | 5.99, 7.28, 8.88 | 27.8 | Yes |
| **Both kept rows** | 5.86, 7.12, 8.93 | 28.1 | |
| **A combiner stops after 16 idle R, not 10, and followers rely on 14, not 7** | 5.99, 7.22, 8.75 | 27.1 | After 8 slots |
| Followers rely on 9 R of the 10 | 6.03, 7.33, 9.40 | 27.6 | No |
| Listings at least once per R, not per 1.8 | 5.78, 7.04, 8.73 | 30.3 | No |
| Two listings per arriving upload | 5.85, 7.16, 9.15 | 31.1 | No |
| Followers probe only one slot after the known head | 6.22, 7.72, 9.71 | 24.0 | No |
| At most two | 6.06, 7.43, 9.29 | 27.1 | No |
| Probes up to 0.75 R apart, not 0.5 | 6.18, 7.59, 9.53 | 25.8 | No |
| No repeated probe for 1 R after the upload, not 0.5 | 6.04, 7.38, 9.01 | 27.1 | No |
| One predecessor fewer is confirmed in advance | 6.19, 7.51, 9.43 | 27.3 | No |

In the burst among clones, over 24 seeds, the two changes to the tail's read lower the p99 from 6.31 to 6.26 R, which is within the noise.

Real runs of 70 s on a quiet machine, one each, with the push p99 in ms and the dollars per million pushes:

| Pushes a second | 1 | 2 | 5 | 10 |
|---|---|---|---|---|
| Before | 458, $50 | 534, $58 | 560, $58 | 524, $46 |
| Both changes to the tail's read, and the longer idle timeout for every combiner | 484, $58 | 487, $64 | 486, $53 | 507, $46 |

Idle listings cost more than they save at low rates. So only a combiner that has written 8 slots waits longer, by 8 R, and its slots say so.

**Wrong guess.** The limit of one probe ahead met the target of 24 in the model. In a real `busy --shape small --throttle-bucket` it saved 1.2 of 29.0 reads per push, and added 12 ms to the median.
The profile `aws`, which omits the checks for lost slots, has 25.2 there. No option reaches 22.

### The cost of `fleet`

`fleet --repositories 10000` on a quiet machine, one run of each option by itself:

| Option | Push p50, p99 in ms | Creation p99 | Dollars per million pushes and creations |
|---|---|---:|---:|
| Release 0.3.0 | 349, 569 | 438 | 41.7 |
| None, two runs | 288, 497; 289, 498 | 241, 242 | 45.1, 45.2 |
| A creation stores no [hint](snapshot.md) | 331, 496 | 241 | 42.7 |
| Tails for 5 s after a shared slot, not 60 | 289, 510 | 240 | 44.3 |
| No tail with a log's second slot | 292, 492 | 242 | 44.5 |
| Both changes to the tail's read | 282, 490 | 242 | 45.0 |
| Those, and the longer idle timeout | 283, 471 | 241 | 45.4 |
| Those two changes, and twice the listings | 281, 480 | 242 | 47.0 |

The hint stays: it costs $5 per million repositories, once, and saves every cold push a round trip. The shorter periods of the tail would fit only this workload, which pushes
to repositories within a minute of their creation. The p99 is that of the three busiest repositories, which behave as in `steady`.

The 200 instances hold about 14,400 connections to one address, half of the machine's ephemeral ports. In two runs during which the host withheld its cores, this code and 0.3.0 both took over 20 s per push.
