# A listing that proves uploads to be new

## Problem

A crash of a store that skips syncs can [leave an upload without its content](bugs/combiner-commits-damaged-upload.md). So a combiner hashes each upload, unless its anchor is a slot that the combiner saw absent after the last possible restart.
No upload at the start of a burst has such an anchor. In [the time table](time-table.md), the slowest 1% of the pushes waited 66 ms for that read. The profile `aws`, which omits it, had a p99 of 344-377 ms, against 437.

## Decision

When a pack arrives, the instance lists up to 24 uploads, beside its sync. An upload that this *baseline* lacks was stored later, and is not hashed.

| The proof needs | Because |
|---|---|
| A successful and complete page, on a store that omits no key | Otherwise absence shows nothing |
| No failed request since, and an age of at most 12 R | Those are the two signs of a restart that all other checks use |
| An upload in the listed shard and range, with its own pack | The listing covers no other key |
| At most 4 MiB | The parts of a multipart upload may precede the listing, although its key follows it. The prototype missed that. |

`TestBaselineAdmitsNoDamagedUpload` has a case for each. Nine mutations, each of which removed one condition, each failed its own case. `TestBaselineCoversNoOtherShardAndNoLFSObject` has the other two.
The prototype kept a baseline until the guard recorded a restart. Every cold sync records one, so it needed a tolerance. A fixed lifetime is simpler and stricter, and a burst needs only its first 6 R.

The first version measured that lifetime by the round trip at the time of use. A model-labelled review found that a store which is slow after its restart then made an expired baseline valid again,
and the combiner committed a damaged upload. The round trip at the time of the listing now bounds the lifetime too.

## Options

Push p99 in ms. The model is `burstmodel` with the first 2 s of the main job: the mean of 24 seeds, with a standard error of 3-5. Real runs are `burst-clones` on 32 idle cores.

| The baseline is | Model | Listings per push | Real runs |
|---|--:|--:|---|
| None | 396 | 3.91 | 463, 413, 463 |
| The contender's own ranking, with no new request | | | prototype: 362-510 in nine runs |
| Listed at each arrival, unless the last slot is a combiner's | 347 | 4.18 | prototype: 369-382 in six runs |
| **The same, but only on an instance that is cold or has just served a fetch** | **348** | 4.17 | **367, 403, 367** |
| The same, after the sync, which shows whether a combiner is active | 359 | 4.08 | |
| For comparison: the profile `aws` | 341 | 3.95 | |

**Quiet pushes.** A warm instance without a recent fetch lists nothing, nor does the writer of the last slot. So `single`, with or without `--rotate`, and a push that follows its advertisement to the same instance cost nothing more.
A cold instance cannot distinguish a quiet push from the first of a burst, and pays one LIST. With `aws`, and on MinIO, which omits keys, no baseline is listed.

Two earlier conditions made limits of `commitload` fail at random. Other pushes' advertisements counted as reads, so 300 pushes at once listed on half of the instances.
And after a stall of the store, 8 R were 3 s, so all waiting pushes listed. Now only a fetch counts, and an [overloaded store](reads-at-the-quota.md) gets no baseline.

**Cost.** `commitload` counts the baselines, and three of its limits on dollars then failed by 0.2-0.4. Two other cuts pay for them: the [onset](burst-onset.md) ends after 24 slots, not 32,
and a reader of a burst lists the log from 3.5 R behind, not 3. Onsets of 16 to 32 slots gave a p99 of 348-358 in the model, in no consistent order. Two listings at a time for a combiner that has won no slot yet saved only $0.1.

## What remains

With all changes of that day, the p99 was 378, 388 and 361 ms, and finally 364, 367 and 368, against an aim of 360. [Nine later runs](time-table.md#with-the-baseline-listing) took 364-485.
`single` had a p50 of 194-196 ms, against 191-195 before, and `steady` a p99 of 503-537, against 494-511. The model's slowest 2% take 85 ms for the advertisement, 66 for a cold validation and 205 from the upload on.
No single wait stands out: they are cold, and draw several slow requests. Probes twice as often gained nothing, and neither did evidence that counts from the arrival of the push.

## The slot of a checkpoint

On a store that may overwrite a slot, a cold advertisement waited 2 R and 100 ms before it read the last slot back, unless that was a minute old. The writer of a checkpoint has already waited for that long.
So an answer that shows the slot of a stored checkpoint now reads it back at once, beside the probes of the sync: a settled log is advertised in 2 R.

| Rejected | Reason |
|---|---|
| No read at all, as in the prototype | That read finds a latest checkpoint whose slot was lost or replaced |
| The same for a reset, which a reader applies like a checkpoint | Nobody has read it back |
| No wait for the writer of the next slot either | The waits had staggered the first writers. On a store that ignores every condition, the acknowledged pushes of a test fell from about 20 of 320 to 0-8. |
| A listed age below a minute as proof | It would rely on the clocks of the store's nodes to within seconds |

The burst on MinIO gains nothing: its p99 was 1,240, 1,270 and 1,260 ms before, and 1,310, 1,350 and 1,320 with the variant in which writers did not wait. The three read-backs of a busy log set that figure.

## The combiner's own listings

An instance that was warmed by an advertisement, or whose page of 24 uploads is truncated, has no baseline. If it became the combiner, it hashed every upload for its first three slots: in one run of the model, 12 pushes took over 345 ms.
Now the first complete page that it lists as a contender or combiner becomes the baseline, under the same conditions, and with no new request. Over 16 seeds of the main job in `burstmodel`, the mean p99 fell from 358 to 350 ms.

**A fault that a review found.** An upload from an earlier listing may still wait in the queue. If a restart had lost it, the next listing lacked it, and as the baseline declared it new: the combiner committed a push without a pack.
A baseline now covers only the uploads from listings that were sent after it (`TestBaselineAdmitsNoUploadOfAnEarlierListing`). An upload that was adopted before the restart is still not checked again; its author does that, if it is alive.
