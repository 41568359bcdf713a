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
