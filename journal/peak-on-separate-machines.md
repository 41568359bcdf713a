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

## The third cluster

Commit `bcb4df2f` adds that change and [searches from the upload index's horizon](reads-per-instance.md), on 35 instance machines and 14 front ends. Neither change was measured alone.

**About 6,900 pushes a second were acknowledged during the 60 s, the rest within 15 s more, and none failed.** R was 75 ms. The 8 generators that finished their check had a p50 of 1.1 s and a p99 of 16.7 s.
On the instances, a push took 770 ms at p50 and 4.2 s at p99, queued for nothing, and read 134 KB. The busiest machine was 82% busy and lost 26% of its CPU time, against means of 51% and 5%.
Random routing keeps sending to such a machine, and an agent's later pushes wait for the one that is stuck there. The advertisement has 406 KB, and took 4.2 s at p99.
No run had S3's request quotas, which the target includes.

## Where the time goes on 1,000 instances

           pushes, ms  p50  p99  last ok
             measured  570  948     2642
      limit, 27% cold  180  277     2252
      limit, all warm  168  229     2188

          phase, ms  mean  p50  p90  p99   max  slowest 1%  finished on half  on 90%  on all
          generator     0    0    1    3     6           0              1575    1933    1998
                401     7    6   14   27    53           7              1581    1940    2008
      advertisement   119  112  174  234   277         160              1713    2041    2227
         validation    49   12  169  286   429         210              1735    2053    2232
             upload    43   40   64  101   143          53              1775    2092    2274
          discovery   104   94  178  217   232         139              1909    2142    2322
        upload read     0    0    0    0     0           0              1909    2142    2322
          slot wait   130  109  224  281   654         293              2008    2370    2546
         slot write    48   46   84  104   104          45              2054    2403    2574
            verdict    69   65  114  149   178          71              2094    2441    2636
       confirmation    16   13   27   54    90          20              2109    2449    2642
               push   587  570  754  948  1224         999              2109    2449    2642

                       share of the latency, %  fastest 90%  slowest 1%
                                     computing          1.1         0.7
                                       sending          4.6         2.9
      two PUTs inside the store, with its disk          5.8         3.6
                               failed attempts          0.0         0.0
                            waiting: generator          0.1         0.0
                             waiting: capacity          0.0         0.0
                 waiting: advertisement's sync         18.1        14.7
       waiting: state and bases for validation          4.7        19.0
                  waiting: start of the upload          0.3         0.4
                  waiting: two PUTs in transit         10.5         6.3
                   waiting: combiner's listing         18.1        13.9
        waiting: combiner's read of the upload          0.0         0.0
                        waiting: previous slot         21.7        29.3
                  waiting: read of the verdict         12.2         7.1
                         waiting: confirmation          2.7         2.0

      machines until 90%  count  % user  system  stolen  idle  least idle  disk busy  MB/s in  out  loopback
                frontend     12       6      22      15    57          37          0       13  579       221
               generator     12       3       7       6    84          54          0       59    3        59
               instances     30      11      23       7    59          40          0       76   76       152
                   shard      4       4      15      18    63          33          0       10   71        10

      the slowest 1%: a slower machine (15), more work: a cold instance (9), waiting for others (6)
