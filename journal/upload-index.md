# An index of recent uploads

## Problem

A lookup by ID searched every merged pack. So each of N instances loaded each merged pack's index, seconds before its replacement, and a request's CPU time grew with the live packs.
A profile by cause at 130 pushes a second showed both: each further instance added 5.6 KB of reads per push, and a fetch of a push took 5.5, 10.3 and 21.1 ms of CPU beside 65, 160 and 290 merged packs.
[Promotions](../docs/compaction.md#busy-repositories) leave thousands of merged packs live.

**The limit** for a fetch of one push is two reads in one round: the push's upload, and the record of its parent. P is the mean push, about 200 KB.

## Design

| Part | Decision | Reason |
|---|---|---|
| Source | The filters that each slot already holds | No request, and no new kind of key for collection, purges or backups |
| Tables | Append-only hash tables with atomic entries | A request holds an immutable view without a lock. Adding a push of 20 objects takes 0.8 µs. |
| Locations | Every indexed upload has an ordinal in the list, which shares the index and the live packs | A new list costs nothing per pack, and nothing changes during a request |
| Collisions | A key yields at most 4 uploads; the search then continues in the live packs | A popular delta base is in thousands of uploads |
| Fetches | Follow the old values of the ref from the want to a have, load those uploads together, and confirm the range by a walk of one round | A walk from upload to upload costs a round trip per push |
| Other haves | Ignored once the range is confirmed | Only a newer commit can reach it, and an unknown have costs a search of all packs |
| Everything else | The 32 newest merged packs, the segments, and then windows that grow fourfold | The reads follow the object's age, also on a cold instance |
| Skipped slots | 32 are read in the background after every 4 misses without a further skip | Reading 60 s of slots at each start would be 180,000 GETs of one prefix for 200 instances, and an instance that skips at each request would never use them |

An upload is used only if its slot is above the state's validation floor, as before for the pushed ref. A backfill checks each slot against the hash in its successor, and a reset empties the index.

Removed uploads at first stayed in the shared arrays until later pushes had filled those, and only a new slot removed any. So the uploads of a burst, up to 100 MB (calculated), outlived it.
The arrays are now copied once a ninth of their uploads are removed, and 10 minutes without a slot empty the index.

A later index of old packs can be one more kind of `packGroup`, which maps a key to ordinals.

## Gains

All runs were on a shared, loaded machine of 32 cores. Trust the counts.

`go test ./internal/service/uploadpack -run NONE -bench FetchOfAPush -cpu 1`, three alternating runs. The time includes the client and the memory store.

| Merged packs | Before, ms | After, ms | Reads before | After |
|---:|---|---|---:|---:|
| 65 | 3.7-6.0 | 3.0-4.4 | 2.0 | 1.05 |
| 290 | 7.7-12.2 | 2.7-3.5 | 4.2 | 1.05 |
| 5,000 | 202-266 | 2.3-3.2 | 51 | 1.05 |

Beside 700 merged packs, the search by age alone lowers a cold fetch of a push, and a fetch of the default branch, from 513 reads to at most 40.

The busiest repository of `mixed` alone, with 20 instances, 100 pushes, 30 checkouts and 4 merges a second, and 200 MiB of cache. MB read in seconds 15-45 of one run each; each column includes those to its left.

| Cause | Before | The index | Layers without large blobs | Recent packs first | Read-ahead in segments by their own rounds |
|---|---:|---:|---:|---:|---:|
| Fetch of a push | 1,293 | 715 | 691 | 692 | 746 |
| Validation | 298 | 229 | 201 | 213 | 204 |
| Checkouts | 1,011 | 713 | 834 | 631 | 678 |
| **Merge API** | **227** | 551 | 590 | 557 | **469** |
| **Fetch of `main`** | **128** | 309 | 202 | 279 | **183** |
| Together | 2,957 | 2,517 | 2,518 | 2,372 | 2,280 |
| Tree cache: read; written in the whole run | 64; 167 | 52; 169 | 5; 89 | 5; 93 | 5; 86 |

**Some of the cost has moved.** Merges and fetches of `main` now load indexes that the fetches of pushes had kept cached: 238 MB of segments and 149 MB of merged packs for the merges, against 114 and 14.
The p50 of a merge stayed at 31-37 round trips, and that of a fetch of a push fell from 5.5 to 3.9. Omitting large blobs gained nothing for checkouts at this size, but halved the tree cache's writes.
Server CPU per push was 44-47 ms before and 44-53 ms after, under different loads of the machine, so these runs show no gain.
One further run, on a saturated machine (R = 333 ms) and without a control, had merges of 24 s that read 2.7 GB, mostly from uploads. That is unexplained.

`sustained --realistic-sizes --fetch-pushes`, one run each. The second pair saturated the machine (R = 225-286 ms), which lowers the reads of slots and the CPU time. Neither has the last column's change.

| Instances; pushes a second; duration | Read by fetches | Read in all | Server CPU per push, ms |
|---|---|---|---|
| 20; 100; 45 s | 3.3 to 1.6 P | 6.9 to 5.1 P | 33.3 to 32.2 |
| 40; 200; 55 s | 2.6 to 1.2 P | 5.8 to 3.9 P | 28.7 to 22.8 |

In a profile of the first, serving fetches took 4% of the instances' CPU time, and reading slots 19%. The rest of the bytes is pack merges and repacks.
In one run each, `wake` made the same requests (376 and 379 GETs), and `land` fewer (33,728 and 10,103) for more bytes (2.0 and 2.6 GB).

## Options that lost

| Option | Result |
|---|---|
| Reserve 256 ordinals, and attach an upload when a lookup first needs it: [a prototype](upload-index-attached.patch) on `36043081` | The same 2 reads per fetch of one push. But the list changed under concurrent readers, each request still copied the live packs, and a backfill could change an object's location. Ordinals ran from new to old, against the direction of the deltas: a fetch of `main` took 6.3 ms of CPU instead of 0.7. |
| Walk merge bases through uploads, in that prototype | 87 to 80 KB per push, and the p50 of a merge rose from 2.0 to 2.5 s. Each merge of `main` leads to another branch's pushes, so history stays on the commit graphs of merged packs. |
| Count batches, not new loads, when confirming a range | A walk that met an upload still in flight gave up, and read the merged packs: 16 reads instead of 10 |
| Accept any range that is in memory | By reading: a branch on an older branch of the client would resend that one, since its have is ignored |

**Wrong guesses:** that merges read more because they used the tree cache, and then because they searched the segments first. Neither change moved their bytes.
Limiting the read-ahead in segments saved their entries (86 to 20 MB) but little of their indexes (262 to 238 MB). Which lookups need those was not traced.

## What was deleted, and what stays

The map of pushes by ref, the per-request copy of the live packs, and the skipping of preferred packs in shared filter tables are gone. Removing each of the others fails a pinned count:

| Path | Without it |
|---|---|
| A search of the memory before a push reads | A push from a cached base waits a round trip |
| Read-ahead of older small packs | A chain of 150 live uploads takes 151 round trips instead of 8; cold fetches 9 instead of 7 |
| Segments first for IDs that match many uploads | A lazy fetch reads an upload per blob |
| Shared filter tables of live uploads | Not tried again: clones use no index, and private tables took [36% of the CPU time](full-target.md) |

## What remains

- An old or absent ID costs a read of every merged pack that the [routing index](routing-index.md) does not cover.
- A push of more than 256 objects has no filter, and is found in the newest merged packs.
- A pruning raises the validation floor, which hides all earlier uploads.
- A stateful client of protocol v0 sends its haves after its wants, which are therefore resolved in the newest merged packs.
- A merge loads the indexes of the merged packs that span its source's lifetime. Copying the commits of merged branches into the layers would avoid that; it was not tried.
