# History in segments

## Problem

A repack wrote one pack of the whole repository, at 400 bytes of memory per object. Above 2,013,265 objects it was silently skipped. At 5.1 million, a purge
of 7 objects took 405 s and wrote 3.9 GB, an import took 2.8 GB of memory, and a killed repack of 1 GiB waited for 131,000 slots.

## Design

| Part | Choice | Instead of |
|---|---|---|
| Size | 1,048,576 objects and 384 MiB of input. That is 400 MiB of catalog, and a rewrite below 500 MB. | Smaller segments, each of which costs a cold lookup one more request. Not measured. |
| Cut | By commit generation, so an import's batches are closed and a purge of one commit has one input | By delta family, which would keep every delta. One commit's objects would then lie in several packs. Old blobs are [regrouped](blob-segments.md) later. |
| Bitmaps | In each segment, ending at its external commits | One object over all segments, which every rewrite invalidates. Not built. |
| Conversion | A pruning that drops nothing. Each segment is a `condemn` without inputs. | A new operation. No rule of deletion changed. |
| Takeover | An empty claim per 20 s, written only by repacks that last 5 s | A time in each pack's record, which cannot tell a slow owner from a dead one |

## Measurements

One run each, with 30-80 ms per store request, on 32 cores at a load average of 110-400. Wall times are upper bounds. The repository is from
`packlog-bench generate DIR --seed 1 --objects 10000000 --files 500000`. Resident memory includes a block cache of 512 MiB.

| Command | Wall s | CPU s | Peak resident MiB | Result |
|---|---:|---:|---:|---|
| `repo import`, with its git processes | 613 | 495 | 2,555 in the largest process | 13 batches. Before the command got heap tuning and a cache of 192 MiB; not repeated. |
| `gc`, after the split of the first batch | 744 | 1,077 | 1,155; live heap 910 | 12 segments, most in 55-90 s |
| Cold full clone | 47 | 17 | 1,097 | 10,000,507 objects, 2,691 MiB |
| `repo import --repack` of 3 million objects as one pack, which is split | 339 | 448 | 2,285, with the import | 4 segments; `verify` passes |

A `gc` that was killed between `condemn` and `retire` continued with the next pack after 0.5 s.

| Purge of one deleted branch, with its wait of 10 s | Wall s | CPU s |
|---|---:|---:|
| 3 million objects; the kept objects are extracted as for a clone | 75 | 99 |
| 10 million; entries and change lists are copied | 81 and 95 | 69 and 67 |
| Also without reading newer segments that share a delta base | 70 | 65 |

The last run wrote one segment of 261 MiB. It spent 15 s on the changed-path index, 8 s on verifying the output, 15 s on the rest of the rewrite, and about 17 s in six walks of the
history. Copying the changed-path index and sharing one walk would bring it to about 45 s.

**Write amplification**, from the planner in `TestBusyRepositoryStaysOptimizedWithBoundedWriteAmplification`, for 2 GiB in pushes of 64 KiB that do not compress:
merges 2.94, repacks 2.85 times the pushed bytes. At most 32 MiB are unoptimized after each merge.

## Cost

Each segment stores one version of each path that it changes whole. The generated repository takes 3.1 GiB, which is 1.5 times git's pack and index, and its clone
1.46 times git's pack. At 3 million objects the segments take 858 MiB, against 679 MiB for one unoptimized pack. [Regrouping](blob-segments.md) removes most of that.
A repository of several segments has no forward deltas.

## Time and memory by size

With regrouping. One run each, 30-80 ms per store request, 8 threads at idle priority on 32 cores at a load average of 50-700, so wall times are upper bounds.
Each cell has wall seconds, CPU seconds, and the peak resident MiB of the largest process. A purge is `purge --object ID --no-wait` on a deleted branch, with its wait of 10 s.

| Objects | `repo import` | `gc` | `purge` | Written by the purge | `verify` |
|---|---|---|---|---:|---|
| 1 million | 35, 25, 597 | 47, 82, 822 | 34, 29, 979 | 236 MiB | 7, 14, 401 |
| 3 million | 131, 175, 689 | 398, 447, 957 | 52, 29, 747 | 140 MiB | 76, 52, 566 |
| 10 million | 1,032, 847, 868 | 1,453, 1,773, 940 | 81, 55, 738 | 147 MiB | 164, 185, 821 |

- **Purge.** Copying the changed-path index and dropping three of six walks did not reach 60 s at 10 million. The walk before the `retire` then fell from 19 to 6 s by using the
  packs of the plan, but two more runs, with 32 threads, took 87 and 99 s. The bottleneck is the first, cold walk, 23-32 s: segment after segment, one thread joins 150,000 external IDs
  with all 18 lookup tables and waits for their rows. The rewrite takes 20-39 s.
- **Import.** `git index-pack` takes 137 s and 67 s of CPU for 3 million objects. The bottleneck is `git pack-objects`, which on one thread rebuilds and compresses each object whose
  delta base is in a later batch. It now writes the next batch during the validation of the previous one.
  No setting of git halves that. For a batch of 30,000 commits it took 15.2 s of CPU and 469 MiB; with bitmaps 16.1 s; without the limits on mapped packs 15.0 s and 802 MiB; with a delta base cache of 256 MiB
  13.2 s and 620 MiB. The root commit took 25.1 s, and 23.8 s at compression level 1, for 6% more bytes. Two git processes at once would exceed the job's 1 GiB. One run each, on a loaded machine.
- **Lost work.** The longest step of `gc` at 10 million took 109 s, and the search for paths with the first blob segment 104 s. Batches of the import took 60-187 s.
- **A wrong guess.** The validation of late batches took up to 7 minutes, and larger batches of lookups did not end that. The check of tree depths prefetched more than the cache
  holds, and then read each tree in its own round trip.

## What failed

- **Counting each delta with an absent base as whole.** It cut postgres into segments of 46,000 objects and 40-50 MB. The generated repositories hid that, because their
  chains follow time. The estimate now counts one whole object per family. The interrupted split then continued with a segment of 135,000 objects and 153 MB, and ended at 849 MiB for a source of 964.
- **Sizing an import's batch from the previous one alone.** The last batch of postgres had 820,000 objects and 1 GB. A batch with too many objects is now halved. One with too many bytes is split later.
- **Walking the history before each `retire`.** After a split among unoptimized batches, that compared the trees of a million commits, and had not ended after two minutes. If other packs hold
  every condemned object, nothing needs a rescue.
