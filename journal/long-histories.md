# Fetching from a long, busy history

## Problem

After 440,000 pushes, a cold fetch of a dozen branches did not finish in 3 minutes ([sustained.md](sustained.md)). Under load most
objects are in merged packs, which had no commit graph and kept the order of arrival. We kept the packs of a `history` run of 230,000
pushes (579 packs, 3.6 GB), and replayed a fetch of 12 branches on them in virtual time, with a cache of 82 MiB: 2,118 sequential round
trips, 13,698 requests and 1,846 MB, for an answer of 129 MB. The counts by phase and by section showed five causes:

1. Each commit cost a lookup in every pack, a row and an entry, and then a comparison of trees.
2. A branch's rows were so scattered that 4% of the objects touched every block of rows.
3. Lookups came in random order, and the planner and the delta hints made theirs one by one.
4. Pins were released in the order of their first use, and one round could load more than they hold.
5. Read-ahead grew with the round trips, whether or not its bytes were used.

## Roofline

The answer's entries and rows (34 bytes per object), one pass over the lookup tables (8 bytes per object of the repository), and a
lookup each time that a branch passes into another pack. The pass over the tables stays: a set knows an object by its lowest location.

## Design

**Merges** ([repack.md](repack.md)):

- They write a commit graph with change lists, from their own output alone. A commit whose parent is elsewhere gets no list.
- Each first-parent chain of commits is followed by its trees and blobs. No tree is parsed for that: an object belongs to the commit that
  precedes it in its input, which holds for a pushed pack and, by induction, for a merged one.
- A delta replaces a whole copy of the same object unless that would close a cycle. Thin pushes add such copies, and merges finish out of
  order. 20 edits of a 10 KB file, merged in reverse, take 12,399 bytes in place of 206,182.

**Readers:**

- A walk follows a pack's graph by position, and finds the lowest locations once, at its end. Lookups wait until every branch has left its pack.
- A batch of lookups goes through the tables in ID order, and then through the rows in stored order.
- A comparison of trees searches the commit's own pack first, which has the previous trees as thin bases.
- Pins are released in LRU order. A round loads at most a quarter of their size on demand, and half with its read-ahead.
- A request may read ahead 32 MiB plus twice the bytes that it has used. This replaces the rule that stopped all read-ahead at the cache's size.

## Measurements

The packs of `TEST_SHAPE=default TEST_BRANCHES=499 go test ./internal/odb -run FetchFromMergedPacks` (49,900 pushes), replayed cold.
Round trips and MB read. The cache's admission is random, so a small cache has three runs; with 512 MiB all three were equal.

| Reader | Merges | 4 branches (1.2 MB), 16 MiB | The same, 512 MiB | Full clone (160 MB), 16 MiB | The same, 512 MiB |
|---|---|---|---|---|---|
| before | before | 271, 246, 258; 185-202 | 26; 88 | 1,610, 1,873, 1,497; 1,305-1,636 | 43; 263 |
| LRU pins, read-ahead budget | before | 301, 290, 246; 247-309 | 27; 99 | 962, 945, 1,099; 1,387-1,443 | 50; 263 |
| and sorted lookups, walk by position | before | 123, 247, 165; 264-320 | 27; 99 | 648, 939, 1,035; 1,265-1,623 | 49; 263 |
| all but batched delta hints | before | 230, 141, 210; 165-216 | 27; 99 | 795, 753, 743; 1,754-1,821 | 57; 263 |
| the same | graph, commits in chain order | 212, 269, 253; 128-133 | 23; 84 | 139, 144, 154; 611-629 | 46; 266 |
| the same | and each chain in one range | 42, 43, 157; 88-96 | 19; 73 | 249, 279, 211; 1,124-1,221 | 58; 266 |
| **all** | the same | 48, 47, 57; 94-99 | 19; 73 | | 58; 266 |

The last three changes to the reader, on the packs of the 500,000-push run below: 12 branches of 1,667 commits (233 MB), cache of 82 MiB.

| Reader | Round trips | MB read |
|---|---|---|
| before them | 2,608, 2,884, 2,829 | 7,284-7,489 |
| a round's limit also covers retried items | 2,833, 2,783, 2,791 | 7,234-7,485 |
| trees from the commit's own pack | 2,302, 2,557, 2,276 | 4,752-5,550 |
| one group of comparisons at a time outside the first pack | 1,705, 2,053, 1,599 | 4,181-4,721 |

The limit on retried items gains nothing here; in the full clone with 16 MiB it took 1,140-1,680 round trips to 667-777. Batching the delta hints
took the same fetch with a `have` from over 5,700 round trips (stopped at 6,000) to 1,762-2,359. With 512 MiB the last row takes 470-498 round trips.

The fetch after `sustained --seed 5 --instances 8 --agents 300 --rates 400 --duration 40s`, with 16 MiB of cache and no disk cache, in three runs side
by side at raised priority: 6.2, 3.3 and 7.4 s before, and 2.5, 3.2 and 2.8 s after. Other changes to the pack writer lie between the two commits.
Earlier runs at normal or low priority were dominated by the machine's load: 9.2, 6.9, 18.8, 5.6 and 14.3 s before, and 11.4, 3.4, 3.5, 13.0 and 8.9 s after.

**Costs.** Merges take a third more CPU time: 6.0, 6.9 and 6.6 s before, and 8.6, 9.2 and 8.8 s after, for 8,200 pushes through four levels, or
0.3 ms per push. A full clone from merged packs needs more round trips with a large cache (58 for 43), and the ranges by branch double
its bytes with a tiny one. We chose the fetch of a few branches: agents do that, and a blobless or full clone is fast again after the next repack.

## 500,000 pushes

The first attempt had ended with a killed proxy at 435,000 pushes. The proxy does not leak: its 4 GB is its configured GC limit, and it held
0.9 GB at the end of this run. The store was on tmpfs, and replaced packs stay for the grace period of an hour. On disk they reached 33 GB after
230,000 pushes, more than linearly, because the workload's files grow with each edit and every upload holds its thin bases whole.

`history --pushes 500000 --agent-branches 300 --instances 11 --grace 20s` collects while it pushes. That one collector fell behind on the shared
machine (28 GB at 290,000 pushes), so we ran a second `packlog gc --grace 10s` and paused the load at times. No push failed, and 11 GB were live at the end.

| Cold request | 50,000 pushes, before | 500,000 pushes |
|---|---|---|
| list refs: round trips, requests | 3, 9 | 3, 11 |
| depth-1 clone | 11, 37 | 5, 17 |
| full clone | 54, 302 | 3,711, 98,837; 222 s, and 19.9 GB read for 5.4 GB |

That run lacked the last three changes above; with them, a replay of its full clone took 2,448 round trips and 25.8 GB.

## Wrong guesses

- "Thrashing is the read-ahead's fault." The budget and LRU alone halved the round trips of a full clone, but read more bytes, and did nothing for a few branches.
- "A commit graph is the fix." It is for a full clone. For a few branches it saved a third of the bytes and no round trip; the layout did that.
- "Parallel comparisons hide latency." Four groups in four packs evict each other's indexes.

## Open

- A merge that may read other packs gives every commit a change list. In `burst-clones`, three alternating runs, that took the servers' CPU from
  51.8, 52.1 and 52.2 s to 50.2, 48.5 and 48.1 s, and left the push p99 unchanged. It is not used: under sustained load every merging instance would load
  the indexes of the other merged packs, which was not measured.
- Merges group packs by their arrival, not by the age of their commits. On the starved machine of the long run they finished far out of order, so
  a branch changed packs every 5 commits, and each change costs lookups and a comparison. With lookup tables (77 MB there) that do not fit
  the cache, such a fetch still takes 1,600-2,400 round trips. A lookup table of commits alone would be a twentieth of the size; it was not built.
- A full clone loads 16 MiB ahead of its output, so it needs a round trip for each 16 MiB: 13 for a settled repository of 50,000 pushes.
  With merged packs live, `history` counted 34 (300 branches) and 53 (50,000 branches), which is no better than before.
