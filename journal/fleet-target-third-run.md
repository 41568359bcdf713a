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

Commit `bcb4df2f`, scale 1 with affinity for 7 minutes, on 71 machines; 175 core-hours with the peak. Random routing was not run. R was 70-88 ms. [The manual](../docs/scale.md#the-mixed-workload) has the percentiles.

| Obstacle | First run | Second run |
|---|---|---|
| Push to the busiest repository, first and last window: p50; p99 | 1.0; 2.9 s and 1.7; 7.1 s | 0.83; 2.0 s and 0.95; 3.4 s |
| Event streams | Never caught up | All caught up; 38 GB of reads became 2.8 |
| Fetch's wait for memory, p99 | 6.2 s | 1.2 s |
| Pruning | No `retire` | `condemn` from 292 s, `retire` at 363 s; 93-94 GiB in the last two windows |
| Merge calls | 20 batches | 4 a second for 105 s, and then [a collapse](merge-collapse-on-separate-machines.md) |
| Final check for lost pushes | Not started | No failure, on all 12 generators |

The second cluster's hosts withheld 3-9% of the CPU time instead of 15-21%, so the gain in latency is not only the code's.
One generator had 19,322 failures and the other 11 had 1,886 together. Its first ones were connections that its own HAProxy closed, and its machine was 68% busy against 50%; the cause was not traced.
Each generator listed only its first five failures, so a wrong answer could be among the others. A report now lists five of each kind.

### Where the time went

The first generator's pushes to all repositories, in the last 10 s. Of the slowest 20, 14 were on a slower machine, 5 had slow round trips, and 1 met a cold instance.

           pushes, ms  p50   p99  last ok
             measured  587  2193    10983
      limit, 39% cold  188   284    10234
      limit, all warm  168   229    10178

          phase, ms  mean  p50   p90   p99   max  slowest 1%  finished on half  on 90%  on all
          generator     0    0     1     3     8           0              9158    9888    9999
                401    21   12    34   181   700          62              9175    9914   10089
      advertisement   185  141   304   930  3147        1157              9288   10084   10293
         validation    73   17   162   544  4332         848              9342   10150   10412
             upload    52   40    91   256   898         142              9399   10210   10484
          discovery    70   45   153   233   303         130              9438   10277   10602
        upload read     0    0     0     0     0           0              9438   10277   10602
          slot wait    92   68   227   327   543         160              9483   10372   10840
         slot write    48   38    79   247   482          53              9527   10413   10913
            verdict    58   39   106   257   913         173              9594   10484   10970
       confirmation    68   20   168   546  2076         651              9637   10517   10983
               push   667  586  1121  2193  6623        3376              9637   10517   10983

                       share of the latency, %  fastest 90%  slowest 1%
                                     computing          0.9        13.2
                                       sending          9.3        12.2
      two PUTs inside the store, with its disk          5.4         1.3
                               failed attempts          0.0         0.0
                            waiting: generator          0.1         0.0
                             waiting: capacity          0.0         0.5
                 waiting: advertisement's sync         23.4        24.2
       waiting: state and bases for validation          5.6         9.5
                  waiting: start of the upload          0.3         1.6
                  waiting: two PUTs in transit         11.3         4.5
                   waiting: combiner's listing         11.3         3.9
        waiting: combiner's read of the upload          0.0         0.0
                        waiting: previous slot         14.3         4.7
                  waiting: read of the verdict          9.0         5.1
                         waiting: confirmation          9.0        19.3

      machines until 90%  count  % user  system  stolen  idle  least idle  disk busy  MB/s in  out  loopback
                frontend     17      12      29       2    56          49          0      119  346       238
               generator     12      26      36       3    35           9          0      230   64       477
               instances     32      27      25       6    42           9          2       56  301       116
                   shard     10       8      24      10    58          27          0       43  468        43

      cause; P = 204.6 KB   MB read  MB written  P read  P written  reads per push  writes per push
                      api    2848.6         0.0    0.03       0.00            0.08             0.00
                 checkout   63231.3         0.0    0.74       0.00            1.24             0.00
                    clone      42.2         0.0    0.00       0.00            0.00             0.00
               collection    2496.7       127.6    0.03       0.00            9.04             1.32
                    fetch  163274.9         0.0    1.90       0.00            3.27             0.00
                     hint    3015.5      1174.8    0.04       0.01            1.73             0.37
                      log  112787.8     23110.7    1.31       0.27           20.95             3.26
                merge_api   13674.0        18.2    0.16       0.00            0.38             0.02
                    other     410.7       149.9    0.00       0.00            0.14             0.06
             pack_merge_0   23600.9     15434.5    0.27       0.18            1.33             0.14
             pack_merge_1    9603.3      2736.5    0.11       0.03            0.39             0.01
             pack_merge_2   13054.9      6682.1    0.15       0.08            0.12             0.01
             pack_merge_3   11813.0      6237.9    0.14       0.07            0.04             0.00
                promotion    2248.2       627.6    0.03       0.01            0.04             0.00
                  pruning    5262.6       262.8    0.06       0.00            0.04             0.00
                     push  163066.3     99730.9    1.90       1.16            3.94             2.96
                   repack    8648.7      5935.8    0.10       0.07            0.49             0.36
            routing_index     676.1       395.2    0.01       0.00            0.00             0.00
               tree_cache     569.1       226.0    0.01       0.00            0.02             0.00
                    total  600325.0    162850.4    6.99       1.90           43.24             8.50

### What stands in the way

| Obstacle | Measurement |
|---|---|
| Merge calls | See above |
| A paced log on a late store | In the busiest repository a sync takes 158 ms and a commit 597 ms at p50, with an R of 78 ms. That alone exceeds the target of 500 ms. |
| Uneven load with affinity | The busiest machines sent 188 MB/s and were 78% busy, against means of 90 and 50%. Checkouts still reserve 48 MiB each, and streams were late by 42 s at p99 in the last window. |
| HAProxy aborts requests after one late health check | About 1% of the pushes were repeated. Each instance here gets the checks of 12 balancers. |
| Pruning | One cycle is too few to show that the stored bytes level off. The periods alone keep about 50 GiB. |
