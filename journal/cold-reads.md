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
  Its total is limited by the bytes that the request uses: see [long-histories.md](long-histories.md).

## Measurements

`go test ./internal/repository/odb -run '^$' -bench Repository`: round trips, requests and megabytes on an empty cache, for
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
CPU samples were in dialing. Now 12 loads of a round start at once, and the others share 32 slots per process (small loads
have since got 96 of their own: see [long-histories.md](long-histories.md)). A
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
Measured alone later, the limit gained nothing in the main job ([change-gains.md](change-gains.md)). It stays as a bound on connections.
The limit costs a cold walk over 150 unmerged uploads 7 round trips in place of 4.

## Reading only the prefix

The first read took all rows and the whole lookup table, although work on the default branch needs only the prefix's. On one machine that
looked harmless. On separate machines the store's link was the limit: 200 instances read 2.6 GB in the first 3 s. And in a pack of over
500,000 objects the table was too large to read ahead, so every lookup was a round trip: a depth-1 clone after 50,000 pushes took 7 after the refs.

An optimized pack now has a second lookup table, of the prefix, and its summary names the commit whose tree that is. A push to a new branch or to
the default one, and a depth-1 clone of it, use that table if the branch has not moved since. They then also do not speculate on other packs.

| Cold, after the refs: round trips, requests, MB | Before | After |
|---|---|---|
| push, generated repository (`-bench Repository`) | 1, 5, 8.3 | 1, 5, 3.7 |
| depth-1 clone of it | 1, 5, 8.3 | 1, 7, 4.0 |
| depth-1 clone with `include-tag`, 230,000 pushes before and 400,000 after | 12, 68, 49 | 1, 7, 4 |
| the same on the packs of 230,000 pushes, which lack the table: batched tags, and a search of the commit table by position | 12, 68, 49 | 4, 68, 28 |

The floor is the tree's 3.3 MB: a push needs a few of its blobs, but learning which costs a round trip. In `history` with 50,000 pushes, a
depth-1 clone now takes one round trip more than the ref listing, where it took eight.

| Option | Result |
|---|---|
| Omit the other rows, keep the main table | No format change, and 0.8 MB more. The root tree and the tags still cost a round trip each in a large pack. It is what happens once the branch has moved. |
| Build the prefix's table in memory from its rows | Not built: work on every instance, and another cache, to save 8 bytes per object of one tree. |
| **Store the table** | Chosen. |

A new branch from an old commit now takes 3 round trips in place of 2. A push to another existing branch reads the whole index, as before.
[recent-history.md](recent-history.md) removes that round trip again, and widens the first read for large repositories.

A merged pack of up to 2 MiB is read whole on first use, which takes a push that needs it from 2 round trips to 1 (pinned in a test). That applies only while
at most 64 packs are live: under sustained load each instance would read every such pack.

## Wrong guesses

- "A filter match nearly proves that the object is there" is true, but completing thin packs puts the same root
  tree into all 300 uploads.
- Round trips and bytes looked like the only costs of a read. Connections were the largest one.
- Telling the background read-ahead that a push needs only the prefix was not enough. The push's own snapshot did not know, and its first lookup read the
  whole index, now also on instances that a depth-1 clone had warmed: a warm burst read 490-700 MB in place of 30-46. A test of a whole push now bounds the bytes.
