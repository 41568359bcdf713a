# Instances with a slow path to the store

## Problem

In one run on separate machines, a tenth of the instances had store round trips of 670 ms, and the push p99 reached 17 s. That run could not show whether they also delayed pushes on other instances.
`--slow-instances 0.1` isolates that: the aim is a p99 on the healthy instances of at most 1.2 times that without slow ones.

A push makes three requests, each to a random instance, so 73% of the pushes are in the row `push, healthy instances`. That row also omits a push that waited for its agent's previous one on a slow instance.

## Measurements

`sustained --rates 200 --duration 30s --agents 2000 --windows 3 --seed N` at `34bed982`, with 200 instances on 32 otherwise idle cores, in alternation. Each cell lists seeds 1, 2 and 3. No push failed.

| | No slow instance | `--slow-instances 0.1` |
|---|---|---|
| Push p99 on healthy instances, ms | 449, 418, 407 | 425, 437, 425 |
| Push p99 of all, ms | the same | 6,360, 6,840, 6,350 |
| From the upload to the verdict on a slow instance, p50; p99, s | | 2.0, 1.9, 2.2; 6.6, 7.0, 6.9 |
| PUTs under `uploads/` by the last 20 instances | 628, 638, 624 | 1,093, 1,068, 1,107 |
| Live packs after the last window | 93, 92, 74 | 205, 201, 195 |
| Instances that wrote slots | 1 | 1 |

**Small pushes on healthy instances are not delayed.** The combiner was a healthy instance in every run.

## Causes

These counts come from one run each on a busy machine, with `--shape small`.

- **A slow instance takes its full share of the maintenance.** Of 50 instances, the 5 slow ones wrote 27 of the 262 uploads above 150 KB, which are outputs of pack merges, and 1 of the 9 packs. The log assigns a merge to the uploader of its last push.
  Those inputs stay live for longer, which is the probable cause of the doubled live packs.
- **A slow instance hardly ever reaches the head.** The log gains about 8 slots in one of its round trips. 2% of its GETs under `log/` found no key, against 43% on the healthy instances, and it sent 3.7 times as many listings of the log.
  The advertisement and the validation each had a p99 of about 3 s, which is five of its round trips.
- **A slow combiner loses its role at once.** With 30 instances and 100 pushes a second, we made the combiner slow. Another instance wrote the slots from 0.4 s later on.

## What remains

- Without a balancer that avoids them, 27% of the pushes meet a slow instance. Behind HAProxy, this was not measured.
- Slow instances still own pack merges and repacks. We did not measure large pushes, fetches of pushes, which wait for merges, API merges, or instances that lack CPU time.
- We did not trace the additional PUTs in the table. Hedges and expired windows are the candidates.
