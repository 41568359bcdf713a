# The memory queue of a busy repository

## Problem

`mixed --scale 1 --affinity` on 67 machines (1,000 pushes a second, 300 events per slot, a limit of 3,584 MiB) had two failures on the
instances with the most requests.

- Every fetch of a large repository reserved 48 MiB, and held it during a sync of 200 ms. About 39 ran at once, and the p99 of the phase `queue` was 6 s.
- A stream that fell behind stayed behind: streams spent 200 of 361 s in `queue`. Each page of 1,000 events waited behind all queued
  fetches, read up to 32 slots, and discarded most of their events. That cost 445,000 GETs and 38 GB.

## Fetches

| Change | Effect |
|---|---|
| A fetch of [a range of pushes](upload-index.md) reserves 4 MiB and twice the size of its uploads. Its reader charges inflated objects above 2 MiB to the request. | 4 MiB instead of 48 for a push of 20 KB |
| It reserves the full estimate when it leaves the range, has many tags, or starts its walk again. | Other fetches reserve what they did before |
| The sync for a want that the state lacks precedes the reservation. So does that of `include-tag` or of a stateful session, if memory is contended. | No memory is held during those syncs. On an idle instance the latter still overlap the first reads. |

After its first wait for memory, a fetch continues on the newest applied state. Its earlier sync counts only for `MaxBoundedAge`, the time for
which a purge waits. Syncing again after every wait would hold memory during the sync exactly when memory is scarce.
Later waits, for the full estimate, a longer walk or the write, keep the state, so a fetch that overlaps a purge or a deletion may still succeed.

The 4 MiB are an estimate: the blocks that such a fetch pins in other packs have only the limit of every reader, and most are in the cache.
Checkouts still reserve 48 MiB while they plan. A fetch that finds a want or have absent later still syncs with its memory.

## Streams

| Change | Effect |
|---|---|
| A stream's page is all events of up to 2 MiB of slots, instead of 1,000 events. | A slot is read once, unless the page reaches 10,000 updates or 1 MiB of text |
| In a busy log, pages end at multiples of 32 slots, and their key omits the newest slot. | Streams at different positions share every concurrent page after their first |
| `admission.Expedite` puts a page of up to 8 MiB, and the copy of a shared page, before the repository's queued reads. | A live stream does not fall behind because of fetches |
| Under contention one larger page at a time is expedited, if the repository's share is at least four times its size. | Streams catch up, and clones keep the remaining share |

`TestStreamsCatchUpWhileFetchesQueueForMemory` starts 8 streams about 96 slots behind, while fetches wait for 6 s. After 12 s:

| | Before | After |
|---|---|---|
| Events received, of about 12,500 per stream | 1,000 by one stream, none by the others | All |
| GETs of the 96 old slots | 40, for those 1,000 events | 251 |
| Completed fetches | 104 | 101 |

`Demote` would also precede the reads, but thousands of streams in its queue would make large pushes exceed the limit of waiting requests.
A cache of encoded pages would also serve streams that are not concurrent; it was not tried. The fleet has not been measured again.

## `noisy`

One run of `noisy --duration 10s` at `be1f5253`, on a quiet machine: no operation failed beside any of the seven loads. The p99 of API reads was 135-157 ms against 129 alone, and the peak was 1,168 MiB of 2 GiB, in the clone storm.
The run was stopped during its last part, with all loads at once.
