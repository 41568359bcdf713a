# The fleet target after the bottlenecks' remedies

## Questions

[The last runs](object-layer-on-separate-machines.md#what-stands-in-the-way) of `mixed` ended at merge calls, pruning and each instance's reads. All three have been changed, and one machine carries only a fifth of the target.

1. Does scale 1 hold with affinity, and with random routing? If not, which resource ends it now?
2. Do merge calls sustain 4 a second, and do the stored bytes level off?

Scale 1 needs 200 instances on 32 machines, 12 generators for 2 GB/s of responses, 18 front ends for 2.5 GB/s of reads, and 10 shards for 7 minutes of writes.

## The first run

Commit `512c699c`, scale 1 with affinity for 6 minutes, on 67 machines with 8 cores; 120 core-hours. The hosts withheld 15-21% of each role's CPU time, and R was 82-102 ms. Each of the 12 generators had its own HAProxy.

**The pushes kept their full rate of 2,750 a second,** where the last attempt at this scale had to be stopped. The instances read 1.5-2.2 GB/s. Nothing else held:

| Per window of 30 s, on the first generator | First | Last |
|---|---|---|
| Push to the busiest repository: p50; p99 | 1.0; 2.9 s | 1.7; 7.1 s |
| Push to ranks 11-1,000 | 0.37; 1.7 s | 0.57; 2.9 s |
| Sparse checkout | 1.8; 7.3 s | 2.6; 30 s |
| Merge call | 2.8; 7.8 s | all timed out, from the fourth window on |
| Stored in the busiest repository | 6 GiB | 73 GiB |

The final check for lost pushes did not start, because the generators waited for event streams that never caught up.

| Obstacle | Measurement | Why one machine had not shown it |
|---|---|---|
| Merge builders ended with their callers | 20 batches and 632 leases in 6 minutes. HAProxy aborted about 3% of the requests after failed health checks. | No caller was aborted |
| Many instances collected the busiest repository at once | 409 GB deleted of 140 written; 53 fences; no `retire` | 12 instances, and a collection shorter than the grace period |
| Each fetch reserved 48 MiB, and each page of a late event stream 32 MiB | On the busiest instances, fetches queued for 6 s at p99, and streams for 200 of 361 s | A sync takes a third as long there |

## The second run

Its questions: do the remedies of those three obstacles hold on the same layout, with both routings? And how far does [the peak](peak-on-separate-machines.md) get now?
