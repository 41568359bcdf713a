# Why merge calls time out and pruning lags on separate machines

[The second cluster](object-layer-on-separate-machines.md#what-stands-in-the-way) left both unexplained. The sources are its request logs and counters (`d56d9301`), and three local runs of `e9db828f`.
Those had [a patch](fleet-bottlenecks-spans.patch) that prints the duration, requests and bytes of each step, on 8 cores of an overloaded machine. Each figure is from one run. No remedy is in the product.

    export PACKLOG_ALLOW_SHORT_PERIODS=true PACKLOG_SWEEP_INTERVAL=10s PACKLOG_GRACE=20s PACKLOG_RETENTION=60s PACKLOG_MEMORY_LIMIT=3584MiB PACKLOG_DISK_CACHE_SIZE=256MiB
    common="--seed 1 --shape monorepo --instances 6 --agent-branches 2000 --branch-lifetime 30s --checkout-rate 1 --old-fetch-rate 0 --streams 0 --repositories 1 --fleet-rate 0 --creation-rate 0"
    packlog-bench mixed $common --push-rate 80 --agents 400 --merge-rate 1.6     # merges: about 3 minutes, without collection
    packlog-bench mixed $common --push-rate 100 --agents 500 --merge-rate 0.4    # pruning: --duration 300s, and 200s

## Merge calls

**Cause: once a batch takes longer than the takeover delay, many calls build it at once, and no losing attempt is canceled.** The code is in `internal/service/merge`.

A *builder* is a call that reserved the branch or reached its commit. Any other queued call is a *waiter*, whose object reads are those of its trial merge.

| Logged calls; values are p50 | Scale 0.3, first cluster | 0.4, affinity | 0.4, random | Scale 1 |
|---|--:|--:|--:|--:|
| Calls; with status 504 | 139; 0 | 749; 74 | 939; 357 | 648; 344 |
| Builders; those that reached their commit | 72; 71 | 261; 157 | 527; **109** | 390; **70** |
| Builders' share of the bytes | 69% | 57% | 86% | 80% |
| Interval between accepted batches, s | 1.4 | 3.3 | 4.2 | 12.5 |
| Successful waiter: duration, s | 2.9 | 5.6 | 9.9 | 14.2 |
| Its GETs; its phase `read`, s | 46; 0.6 | 32; 0.8 | 65; 1.5 | 83; 1.2 |
| Call that its trial decides, such as a conflict: GETs; `read`, s | 91; 2.2 | 87; 2.4 | 158; 4.1 | 641; 5.4 |
| Builder with 504: GETs; phase `read`, s | | 757; 11 | 816; 16 | 993; 16 |
| Trial merges' share of the bytes, estimated from the waiters' mean | 64% | 63% | 31% | 36% |

With affinity, 51 of the 504s were no builders, and ended after 3.7 s at p50, presumably aborted by the balancer.

1. **The syncs are no cost of their own.** A waiter alternates a sync and a sleep of 50 ms (`runStep`), so the phase `sync` is about 70% of its wait for a batch.
   At scales 0.3 and 0.4, its duration is within about 20% of its reads plus 1.5 intervals between batches.
2. **The trial merge is not what fails.** Locally it is 71% of the bytes, but 14% of the time. 79% of its bytes are read by `FindMergeBases`, and 7% by the merge of the trees.
3. **Every call builds after at most 11 s:** 6 s for its rank (`scheduleMerge`), and 5 s for a reservation (`awaitsOtherBuilder`). Ranks 1 to 3 start after 1.5-3 s, and a reservation is sent only after 2 s.
   `mergePending` does not read the log again before its push. In the random run, builders in their reads rose from 1-6 to mostly 14-32 when calls timed out, and at scale 1 from 5 to 50. Those counts assume that the reads end a call.
4. **A call that times out leaves its request in the queue.** `queuedCall.run` deletes it with the canceled context: the counters have 358 canceled deletions for 358 timeouts, and 74 for 74.
   *Inferred:* a batch then holds up to 60 s of requests, or 240 at scale 1. No live call has rank 0, and an attempt ends with its own call, so it has 19-24 s. That sustains the failure.
   No queued call succeeded after 515 s in the random run, or after 118 s at scale 1.
5. **The reads of an attempt rise with the live packs.** In the random run, a builder made 130-330 GETs at up to 1,700 packs, except in one window, and 700-3,500 above 2,600. The batches and R grew at the same time, so this is only a correlation.
   `newMerger` walks commits in a view of all packs, whereas a push prefers the packs of its ref (`listRefPacks`).

Merges used 2.5% of the CPU time in the profiles of scale 1.

| Remedy, in order | Gain |
|---|---|
| Cancel an attempt when the log shows an update of the branch, or an older request's reservation | Measured below. Computed for one builder per batch: 58% fewer bytes at scale 1, and 65% in the random run. |
| Skip the trial merge if the queue is not empty, since a push follows anyway (`decideIfUnchanged`) | Computed: 0.8-1.5 s per call, and at most the last row of the table above. It costs one earlier listing, and a conflict must wait for the batch. |
| Prefer the packs of the source refs in the search for merge bases | At most 79% of a trial's bytes. Not built. |
| Delete the request of a canceled call | Computed: halves the largest batch. No gain in the model, whose attempts do not grow with the batch. It fails `TestLeaseOfAnEndedCallDoesNotSuppressTheNextOne`. |

[A prototype](fleet-bottlenecks-cancel.patch) of the first applies to `e9db828f`: `go test -run TestLogTimeouts -v ./internal/service/merge`. It uses [the model of a saturated store](bugs/merge-calls-time-out-on-saturated-store.md), with 120 calls and a timeout of 15 s.

| Duration of one attempt alone | 3 s | 4 s | 5 s | 6 s | 7 s |
|---|--:|--:|--:|--:|--:|
| Timeouts before | 0 | 69 | 119 | 119 | 120 |
| With the patch | 0 | 0 | 0 | 0 | 119 |

**The prototype is not ready.** It fails `TestWaitingPushMergesNoRequestOfARevokedCredential` and `TestPushStopsYieldingToASlowCallThatHasEnded`, which was not examined. By its code, it can also cancel its own accepted push.
At scale 1, builders read for 9 s already in the first 30 s, so that scale probably needs cheaper attempts too.

## Pruning

**Cause: one instance parses the reference lists and then copies the surviving objects, serially. One batch took about 250 s, and retired 46 s of pushes.** The code is in `internal/maintenance/pruning`.
The cluster logged no steps, so the division of that time is computed. The figures are of the run with affinity, where T is 120 s and the pushes add 84 MiB/s.

| Step | Measurement | Lags? |
|---|---|---|
| Claim | One machine made 84% of the pruning's GETs, and another 14%. In the random run, one made 96%. | No |
| Reference lists | About 330 lists, at up to 18 MB read each: up to 5.9 of the 8.2 GB that the pruning read. That is nearly every merged pack of the largest class, read again. | **Yes** |
| Survey | Locally 1.5-6.3 s, mostly to read the segments' copies of thin bases (`subtractIntactEntries`) | Little |
| Copying | About 1.3 GB written. Eight `condemn` operations, which include staged segments, and none rejected. The random run had six and no `retire`. | **Yes** |
| Retire | One, at 480-510 s. Unoptimized packs fell by 3.9 GiB against their trend. Locally it takes 2-3 s. | No |
| Collection and deletion | At the end, 45.7 of 51.9 GiB were live unoptimized packs. The remainder was at most 6.5 GiB, except for 9.7 after the `retire`, and was back at 6.9 a minute later. | No |

- *Inferred:* that batch was planned at about 245 s. Its machine's inbound traffic doubled then, and the retired packs match that time: an object becomes garbage after about 200 s, of which its branch lives 80.
- **The copy has a nearly fixed size per pruning.** Locally it was 10,900-17,800 objects, or about 150 MB, for inputs of 450-2,105 MB. *Inferred:* these are the branches that continue in a pack that stays,
  which `choosePartialInputs` adds after its test of the garbage share. So the size grows with the push rate, and not with the batch.
- **It took 40-65% of a local pruning:** 8.5-22 s of 20-35, and once 31 s. Of 8.5 s, 2.1 were reads, 0.7 the delta search, 1.2 the output and 4.5 the upload and commit. None of them overlap (`submitObjects`).
  So omitting the delta search would gain a tenth. Its output has no pointers, so it also copies the large blobs that pack merges leave in their uploads.
- *Computed* from the local rates of 36-90 MB/s for lists and 7-18 MB/s for copies: 50-130 s for the lists of that machine, and 70-190 s for the copy.
- *Inferred:* **the growth is not unbounded.** The next batch takes all that has expired, for the same copy. With a cycle C, the peak is 200 s + 2 C + 45 s of pushes: 61 GiB for C = 250 s. The run ended before its second `retire`.
  With a real retention period the copy is negligible. The lists are not: they occupy one instance for 13-33% of the time at 400 pushes a second, and 33-83% at 1,000.

| Remedy, [both built since](pruning-throughput.md) | Computed gain |
|---|---|
| The merge that writes a pack of the largest class also stores its reference list, if the repository has discarded a ref value. It has that pack on its disk. | Up to 72% of the pruning's reads, and 50-130 s of C. The parsing spreads over the instances. |
| A partial pruning writes a merged pack that keeps its pointers (`repack.MergePacks` with `KeptIDs` and `KeepsPointers`), instead of segments | Merged packs are 14% of their content, so 1.3 GB become 0.2, and 70-190 s become 10-27 |
| Both | C of about 40 s, and a peak of 27 GiB. The periods alone require 20. |

The second changes which uploads stay protected, so it needs the model of collection first. A run of 20 minutes with the steps logged would test the inferences.
The local runs differ from the cluster in one respect: their repacks kept up, so the inputs were mostly segments.

### A claim can expire early

In the local run of 300 s, two instances pruned at once for 30 s, and the second one's copy was wasted. *Inferred:* `isDerivedKeyExpired` deletes a claim after the grace period, there 20 s, but `tryAcquire` relies on a key for up to 40 s.
That needs a grace period below 40 s, and only duplicates work. It is [fixed](pruning-throughput.md#a-claim-expired-early).
