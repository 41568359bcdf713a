# Reading packs on a cold instance

## Problem

In the main job every instance starts empty, a store read takes 55 ms, and 200 instances share one store and 32
cores. The floor for a push or a depth-1 clone is one round trip after the sync: the log must say enough to
request every needed byte at once. The floor in bytes for a depth-1 clone is the tip's tree, 3.3 MB.

## Design

- **The summary in the log has every offset**, so there is no footer read.
- **Rows are in pack order, and the sorted table has only 4 bytes of each ID.** Git sorts the rows by ID, which
  scatters the tip's objects over the whole index. Here they are the first rows, and a miss reads no row.
- **Checksums cover 32 KiB blocks, not entries.** One check at load time covers entries, index and graph, from
  the store and from disk. Per-entry CRCs would run again for every clone and leave the index unprotected.
- **Batches defer their misses.** An operation runs against memory, records the blocks it lacks, and runs again
  when those of the whole batch have loaded. Lookups, delta chains and walks share that one mechanism.
- **Read-ahead grows fourfold with each round trip** of a request, which bounds walks over a pack of unknown layout.

## Measurements

`go test ./internal/odb -run '^$' -bench Repository`: round trips, requests and megabytes on an empty cache, for
the generated repository (100,018 objects, 19.8 MB, 1,050 refs).

| Operation | As imported | Compacted | Compacted, and 300 uploads |
|---|---|---|---|
| read a push's thin bases | 2, 9, 4.6 | 1, 5, 8.1 | 1, 5, 8.1 |
| depth-1 clone | 6, 16, 20.1 | 1, 5, 8.3 | 1, 5, 8.3 |
| blobless clone | 4, 8, 10.4 | 2, 9, 14.0 | 2, 309, 19.0 |
| full clone | 5, 17, 24.0 | 3, 14, 24.4 | 3, 314, 29.5 |

With `TEST_SHAPE=large` (400,022 objects, 142 MB, a 30 MB tip), compacted: a push needs 2, 13, 10.5; a depth-1
clone 3, 23, 36.6; a full clone 13, 112, 160.6, because a response loads at most 16 MiB ahead of its output.

| Change | Before | After |
|---|---|---|
| Do not speculate on an ID that several uploads have (push among 300 uploads) | 305 requests | 5 |
| Wait first for the blocks already in flight (push on another branch, in the request tests) | 2 or 3 round trips | 2 in 40 of 40 runs |
| Tags in the prefix (blobless clone) | 3 round trips | 2 |
| Test membership without reading non-members' rows (`history`, 5,000 pushes, depth 1, with 3 for the refs) | 9 round trips | 5 |

Opening 5,000 small packs and looking up an absent ID takes 1.05 ms, with no request (`-bench OpenSnapshot`).

## Unlimited fan-out

The first version sent all requests of a round at once. `packlog-bench burst-clones` on 200 instances then made
up to 300 connections per instance to one address, more than the 28,232 ephemeral ports, and 77% of the servers'
CPU samples were in dialing. Now 12 loads of a round start at once, and the others share 32 slots per process. A
reader that waits for a queued block takes it out of the queue, so a push never waits behind a clone.

| One run each, seed 1 | Before | After |
|---|---:|---:|
| push p99 | 1,178 ms | 728 ms |
| depth-1 clone p99 | 19,084 ms | 437 ms |
| failed clones | 244 | 0 |
| GET requests | 98,318 | 29,189 |
| server CPU | 562 s | 67 s |

This is not the limit's own gain: between the two runs, fetches also began to cache plans in place of bytes, the
merging of small uploads may have changed, and the machine's other load fell. Dialing left the top of the profile.
The limit costs a cold walk over 150 unmerged uploads 7 round trips in place of 4.

## Trade-off left as it is

The first read takes all rows, 3.4 of its 8.3 MB, although work on the default branch needs only the prefix's.
Without them a push on any other branch would need three round trips, and in the main job nearly every instance
serves a blobless or full clone within seconds. The alternative was not measured.

## Wrong guesses

- "A filter match nearly proves that the object is there" is true, but completing thin packs puts the same root
  tree into all 300 uploads.
- Round trips and bytes looked like the only costs of a read. Connections were the largest one.
