# The onset of a burst

## Problem

`packlog-bench burst-clones` had a push p99 of 402 ms, against a target of 385. Real nodes in virtual time (the cluster of `internal/dev/burstmodel`, with
32-82 ms per request) gave 383 ms, so nearly all of it is store requests. Three quarters of the slowest 2% had started in the first 340 ms, on cold instances.
Their store requests showed three faults:

- Every contender that proposed the second slot also wrote a [tail](log-tail.md). The winner is the earliest, so the losers overwrote its tail, and the next one too.
- A cold sync began its second round at the last reply of its first.
- A contender probed only the slot after the head that it knew, and one that had begun to combine did not probe. It stayed a slot behind the
  winner, and learned its verdict up to 170 ms after that was stored.

## What each change gains

Virtual time, the first 120 pushes among the syncs of clones; the mean of the fourth slowest push, which is the p99 of all 300, over 30-40 runs. Its standard error is about 2.5 ms.
Each row includes those above it.

| Change | p99, ms |
|---|---:|
| Before | 384 |
| A tail only after a slot of the same writer; listed slots are read when the listing returns; the request with the pack syncs when it arrives; one more probe on a busy log | 369 |
| Contenders and racing combiners probe every slot that may be due | 366 |
| Each slot is written twice, and the combiner lists every R/8 (alone on the first row: 6 ms each) | 357 |
| A push probes two slots after the latest checkpoint or the tail, if that returns before the listing | 350 |

Writing twice for a whole load exceeded a test's limit of 1.3 PUTs per push, and listing every R/8 two limits on cost. Both now last for a combiner's first 16 slots, which gives 352 ms.
With S3's latencies the p99 is unchanged: 337 and 334 ms.
The [earlier finding](commit-redesign.md) that two copies of a write gain nothing predates the tail.

| Tried and dropped | Result |
|---|---|
| A tail beside a direct write, so that the first slot has one | No gain: the losers of that race overwrite it |
| A tail from any proposer within 2 R of the previous slot | 373 against 369 ms |
| Followers probe every R/8 | 3-4 ms, for 4-7 GETs per push |
| Reading the listed slots twice; reading the tail 0.35 R after the listing | No gain |
| Loading the tip's blocks after any sync that finds a recent slot | No gain |
| The same after every cold sync | 6 ms, but every poll of an idle repository would read megabytes |

A wrong guess: the missing tail of the first slot looked like the cause. That slot is the head for only 1 R; the overwritten tails lasted twice as long.

## On 32 idle cores

`packlog-bench burst-clones`, alternating. A first run on a new machine is omitted (663 ms before).

| | Push p99, ms | Depth-1 p99, ms |
|---|---|---|
| Before | 439, 414, 417 | 421-461 |
| Without the listings every R/8, and with a [faulty wait for merges](batch-publication.md#the-end-of-the-wait) | 378, 408, 377, 355 | 388-400 |
| With those listings and that fault, alternating with 0.1.0 (530, 543) | 364, 371, 368 | |
| **Final**, not alternating | 370, 365, 398 | 378-397 |
| The same with `--stock-git` | 480, 455 | 371-417 |
| The same with `--store-latency s3` | 390 | 271 |

So two of those ten runs with default options exceed 385 ms. The final ones sent 21,900-22,800 GETs and 2,200 LISTs.

## Roofline

A round ends with the slowest of its parallel requests: 57 ms for one, 65 for two and 72 for four.

| Stage of a push on two cold instances | Floor, mean ms | Virtual time, mean | Its slowest 2% |
|---|---:|---:|---:|
| Advertisement: the listing and the latest checkpoint | 65 | 65-83 | 90 |
| Validation: those and two ranges of the tip hint | 72 | 72 | 71 |
| Upload, listing, the slot in flight, and the next one until it takes effect | 105 | 113 | 135 |
| The probe that finds it | 36 | 44 | 58 |
| **Sum** | **278** | 294-312 | 354 |

About 50 of the 300 pushes validate on a cold instance. The spread of their seven or so sequential latencies, about 30 ms, puts the fourth slowest 45 ms above their mean. So
the floor of the p99 is near 325 ms before any CPU time, and real processes add about 20 ms. What remains: the second round of an advertisement in the first two slots,
and followers that misjudge which slot is due. A fork, and a default branch that has moved past the optimized pack, still need two rounds to [validate](tip-hint.md) on a cold instance.

## Requests

The target of 15,000 GETs is missed. One full run in virtual time, with the former wait for merges, by cause. The floors are estimates.

| Cause | GETs | Floor | LISTs |
|---|---:|---:|---:|
| Syncs during the burst: probes, tails and listed slots | 6,200 | 1,900 | 1,070 |
| Followers' probes | 4,250 | 1,000 | |
| Syncs after the burst, of which those after 12 R list | 4,100 | 3,500 | 910 |
| The optimized pack, in ranges of up to 2 MiB on each instance | 3,600 | 2,000 | |
| Uploads and merged packs, for full and blobless clones | 3,300 | 1,300 | |
| Latest checkpoints and tip hints | 400 | 400 | |
| The combiner and the contenders | | | 200 |
| **Sum** | **21,850** | 10,100 | 2,180 |

Each way down that was measured costs latency or money:

| Option | GETs | Price |
|---|---:|---|
| The listing and the tail replace probes from 0.8 R on, not 3 R | -1,600 | 630 LISTs, so $8 more per million pushes; no faster |
| Followers probe every R/2 | -1,000 | 5 ms at p99, 6 ms at the median |
| The former, longer [wait for merges](batch-publication.md#the-end-of-the-wait) | -530 | 180 ms at the p99 of full and blobless clones |

## Clones

A depth-1 clone syncs three times: for the capabilities, the refs and [the tags](clone-results.md). Its median of 193 ms is 3.4 R. Git repeats nothing from one response in the next request,
so no sync can vouch for another. Capabilities from a cached state would be right only if a change of the object format waited for every cache to expire, which rests on clocks. That was not built.

## Quiet pushes

| Fault | Change | Gain |
|---|---|---|
| An instance took the push's own advertisement for another client's read, and listed the uploads beside its direct write | The last advertisement of a push does not count | `single --rotate` in virtual time: $27.6 to $21.9 per million |
| A sync waited for both the listing and the [rollback check](lost-slots.md) | A listed ETag that matches the applied slot ends the check | `single` p50: 183-200 to 171-181 ms, four runs each |

Real `single --rotate` costs $23.5. But `steady` rose from $42.1-43.5 to $43.6-45.2 in three runs each, with the other changes of the same period, and its limit is $45. Early probes on idle
instances were removed for it; one run with them gave $45.4. Sizing a sync's probes by the stated listing interval gained nothing in virtual time ($37.7 against $37.2).

## A second pass, for 0.4.0

The p99 was 389-413 ms again, against a target of 370. In virtual time it was 360 ms: the fourth slowest of 300 pushes, as a mean over 32-40 runs, with a standard error of 2 ms.
The model had first shown 370, because it gave both copies of a slot write the same latency. Each row includes those above it.

| Wait in the slowest pushes | Change | p99, ms |
|---|---|---:|
| A cold advertisement read the first slot only after the absent tail | The second round starts at the listing or the latest checkpoint, whichever returns first | 358 |
| The next slot waited for one read of a predecessor, which is slower than the faster of two writes; a few empty listings ended the onset | Three copies of that read; the arrival rate is averaged over 2 R. Slots are 51 ms apart, not 56. | 356 |
| A fifth of the cold pushes came after the 16th slot | The onset lasts 32 slots | 350 |
| A contender with an old view proposed a slot that was long taken, and replaced the tail with an old one | It catches up first, and a late proposer stores its tail only if it wins | 350; 10 PUTs fewer |
| Followers repeated the probes of the two newest estimated slots, which did not exist yet. One slow upload delayed their estimates. | They repeat the slots near their verdict, and weigh the first write samples against the read latency | 346 |

| Tried and dropped | p99, ms | Price |
|---|---:|---|
| Followers probe every R/8 | -6 | 2,400 GETs |
| Three copies of each slot write | -2 | 60 PUTs |
| No confirmation of predecessors, as with the profile `aws` | -6 | The protection against lost slots |
| The tail is always read whole | 0 | |
| No tail beside a slot until the proposer has seen a shared one | +3 | |

On 32 idle cores, a prototype of these changes took 357, 363, 394 and 411 ms, and the final code 362, 384, 404 and 523 ms. The 411 and 523 were each the first run on a new machine, with
70-80 s of server CPU instead of 42-45. **Only three of eight runs meet the target, and the gain is not larger than their spread.** Real processes add about 35 ms to the model:
2 ms per request, and up to 25 ms between the last reply of a cold validation and its upload. The rest is the seven sequential requests of a push on two cold instances.

### With affinity

The balancer sends a burst to one instance, and adds others within 0.3 s. That instance wrote its own pushes back to back, and listed only beside every third slot, so the others lost up to five races.
One real run had a p99 of 403 ms. The model starts with one instance, and adds one every 90 ms, up to four.

| Option | Mean p99, ms | Worst run |
|---|---:|---:|
| Before | 314 | 435 |
| A new combiner counts its own uploads in the arrival rate | 315 | 435 |
| That, and followers with three or more uploads repeat their probes too | 314 | 435 |
| **A sole writer with three or more uploads lists beside every slot** | 300 | 349 |
| That, and from six on it becomes a combiner. Dropped: it would also store a tail with every slot of a sole writer. | 291 | 358 |

Three real runs then took 310, 341 and 359 ms, against a target of 330.
