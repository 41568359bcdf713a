# The peak and 1,000 instances on separate machines

## Questions

One machine runs neither workload: each needs over 100 cores.

1. Does one repository take 7,500 pushes a second for 60 s at a p99 of 1 s? [Before format version 4](full-target.md#the-peak-rate), pack merges fell behind, and the p99 rose to 23 s. If not, which resource ends it now?
2. What is the p99 of 3,000 pushes among 2,000 clones on 1,000 instances, if no instance depends on one slow front end? [The last run](object-layer-on-separate-machines.md) had such a front end, and took 3.7 s.

At 12 ms of CPU per push, the peak needs 90 cores, and the tunnels as many again. That gives 30 instance machines, with 12 generators, 12 front ends and 4 shards.

## The first cluster

Commit `6fbc45b3` on 58 machines with 8 cores, with the profile `aws` and no request quota; 52 core-hours. Each row is one run. The hosts withheld 3-20% of a role's CPU time.

| Workload | R, ms | Push p50; p99, ms | Read | Failed |
|---|--:|--:|--:|--:|
| The main job, cold | 59 | 287; 467 | 4.9 GB | 0 |
| 3,000 pushes on 1,000 instances | 65 | 570; **948** | 22.3 GB | 0 |
| 7,500 pushes a second | 144 | 32,400; 70,000 (one generator) | 1.3 GB/s | about 700 |

The peak ran at about 3,500 pushes a second, half of what format version 3 had reached. **60% of the instances' CPU time was `Compactor.ObserveResult`.** Each push planned the merges of all live packs, and the rule for
[slow instances](slow-instances.md) then scanned the whole slot once per group. A slower instance means larger slots and more live packs, so that cost fed itself. No run of one machine had slots of 880 pushes.
Now the pushes of a slot share one assignment.

## The second cluster

The same layout with that change; 28 core-hours. The peak ran at about 4,400 pushes a second, with an R of 97 ms, and about 4,900 pushes failed on the slowest machines, which had lost up to 39% of their CPU time.

| Obstacle | Measurement | Change |
|---|---|---|
| [Backpressure](backpressure.md) | 7,000 uploads were in running merges, near the limit of 8,192, and a push queued for 0.9 s at p90 | Only uploads that are 12 slots old count |
| Reads of a push's bases | 4.1 GETs and 300 KB for a push of 22 KB: 80 of the 117 GB that the instances read | |
| CPU time | 21% encodes the advertisement of 15,000 changing refs, since these agents have no ref-limited tokens; 20% applies slots | |
