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

- They write a commit graph with change lists, from their own output alone. A commit whose parent is elsewhere gets no list ([since changed](#branches-that-change-packs-often) for large merges).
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

The packs of `TEST_SHAPE=default TEST_BRANCHES=499 go test ./internal/repository/odb -run FetchFromMergedPacks` (49,900 pushes), replayed cold.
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

## Branches that change packs often

### Problem

A cold fetch of a dozen branches still took 30-50 s after five minutes of `sustained`. We kept the live packs of two runs, and replayed fetches on them in virtual time
(50 ms per request, no disk cache), with a dump of the request's stack in each round trip.

| Packs | Command | Live |
|---|---|---|
| *short* | `sustained --seed 1 --instances 32 --duration 75s`: 133,000 pushes | 25 packs, 1.1 GB |
| *long* | `history --seed 1 --pushes 500000 --agent-branches 300 --instances 4 --grace 20s`, on 5 cores | 41 packs, 2.8 GB, 9.0 million entries, 72 MB of lookup tables |

Merges finish out of order, so a large merged pack holds each branch in several pieces: up to 4 in *short*, and up to 12 in *long*, where a branch of 1,667
commits changes packs about 200 times. The stacks showed six causes:

1. Each change of pack cost the walk a lookup in all tables and a row, in sequence: 47 of the 68 round trips of one branch in *short*.
2. The first commit of each piece had no change list: 297 of the 528 round trips of a full clone of *short* compared trees.
3. A round trip carried at most 44 requests, the limit on connections, and a dozen branches need thousands of small ranges.
4. A batch searched each key in all tables before the next key, so it needed all tables at once. With the first three repaired, that was 59% of the CPU time of a full clone of *long*, and
   the IDs whose 4-byte key another object shares were searched for again one block at a time, in about 3,200 round trips.
5. Read-ahead loaded other branches' ranges, and whole tables that were evicted before their next use.
6. If a chunk was evicted while a round waited for it, its blocks were loaded again one by one. Writing the same response took 10 to 38 round trips.

### Roofline

For 12 branches of *long* (a response of 61 MB), in blocks of 32 KiB: the tables once (72 MB), the rows once (about 120 MB) and the entries (about 260 MB). A round
loads 9 MB with a cache of 82 MiB and 16 MB with 512 MiB, so that is 50 and 28 round trips. For the full clone it is 2.8 GB, or 310 round trips of 9 MB.

### Design

- **A walk passes into another pack on a matching key alone**, and compares the IDs of all its links in one batch at the end. A wrong link, which needs an equal 32-bit key,
  cuts the chain there. It searches first the tables that are in memory, nearest in the log first, and remembers where it found each commit.
- **A merge of 64 MiB or more stores every change list.** It looks for the parents in the newest packs, up to 16 times its object count, so its cost does not grow with
  the repository. With all packs of *long* visible, one such graph read 95-126 MB in 8-12 round trips; in *short*, 30-33 MB in 3-5.
- **A large batch joins its sorted keys with one table after the other**, and repeats that, with whole IDs, for the keys that matched another object.
- **A comparison finishes one commit before it starts many others**, and resumes where it was deferred. That replaced the comparison of 512 commits level by level.
- Small loads have 96 connections of their own. Merged packs get no growing range, and a round holds its chunks while it waits.

### Measurements

*long*, cold: round trips in three runs, and MB read. "After" has the graphs of the large merged packs rebuilt with all packs visible. Runs differ because the cache's admission is random.

| Fetch | Cache, MiB | Before | After |
|---|---:|---|---|
| 12 branches, no `have` | 82 | 1,836, 1,365, 1,393; 3,209-3,308 | 282, 311, 257; 1,783-1,834 |
| | 512 | 365, 343, 317; 1,200-1,228 | 58, 57, 58; 576 |
| 12 branches, thin | 82 | 1,392, 1,586, 1,445; 3,557-3,835 | 325, 288, 262; 1,905-2,003 |
| | 512 | 352, 348, 345; 1,131-1,176 | 69, 70, 69; 526 |
| 1 branch, thin | 82 | 530, 562, 558; 591-635 | 137, 130, 142; 422-457 |
| | 512 | 299, 299, 298; 275 | 55 in each; 163-164 |
| 10 commits | 82 | 57, 56, 55; 206-214 | 21, 22, 22; 85-87 |
| | 512 | 20 in each; 91-92 | 15 in each; 99 |
| full clone (1.6 GB) | 82 | 11,265, 11,351, 10,600; 21,961-23,279 | 729, 718, 701; 7,267-7,553 |
| its CPU seconds | 82 | 87, 92, 96 | 19, 21, 23 |

Each change's own gain: the final code without it, on the thin fetches with 82 MiB.

| Without | 12 branches | 1 branch |
|---|---|---|
| nothing | 325, 288, 262 | 137, 130, 142 |
| links by key | 915, 884, 867 | 388, 413, 399 |
| the search by distance in the log | 393, 288, 375; in a second series 497, 379, 336 against 253, 269, 260 | 157, 126, 141 |
| 96 connections (32 for small loads) | 438, 370, 376 | 154, 142, 154 |
| the change lists of large merges | 352, 367, 376; 2,850-2,996 MB | 148, 153, 157 |
| those, and the comparison by commit | 460, 455, 481 | 156, 190, 176 |
| the narrower read-ahead | 316, 374, 276 | 192, 226, 198 |
| more ancestors for each read of commits | 297, 304, 314 | 158, 157, 148 |
| the join | 281, 392, 260; 5.3-6.2 CPU seconds against 2.3-2.8 | 146, 158, 139 |
| holding chunks | 320, 282, 332 | 143, 131, 142 |

The join gains CPU time here, and no round trips. Holding chunks gains nothing on these packs; a test pins the case that it repairs. The change lists matter
most to a full clone: 285 round trips and 2,720 MB of *short* without them, 181 and 1,593 with them, in one run each.

The command of *long* itself, one run with each executable, with the default cache and on 5 cores that other work shared: its cold full clone took 83 s, 590 round trips and 59 CPU
seconds before, and 33 s, 314 and 26 after. The second run also has other changes. The five-minute `sustained` run was not repeated for this entry.

Three alternating runs of each, before and after. `sustained --duration 36s` ran on a machine of its own, whose host was busy in the first two pairs.

| | Before | After |
|---|---|---|
| `sustained`: pushes/s | 1,443, 1,558, 1,896 | 1,569, 1,608, 1,865 |
| p99, ms | 1,322, 909, 688 | 905, 885, 704 |
| KB read per push | 207, 204, 202 | 205, 205, 205 |
| the final check, with its fetch and stock git's verification, s | 13.2, 13.8, 12.3 | 9.5, 9.4, 8.5 |
| `burst-clones`, shared machine: push p99, ms | 631, 659, 569 | 622, 666, 562 |
| full clone p99, ms | 863, 877, 798 | 738, 794, 691 |
| GET requests | 28,531, 25,698, 28,220 | 28,098, 27,163, 26,537 |

**Cost.** A fetch of 10 commits from *short* takes 20 round trips in place of 18, for 36 MB in place of 67: the growing range sometimes held its next block.

### Tried and rejected

Single runs.

| Option | Result |
|---|---|
| All chains pass one link at a time, to share the same tables | A miss of any chain stalls all: 143-151 round trips in the walk, against 36 |
| A chain stops at the first pack, where a bitmap may cover it | That pack holds pieces from the middle of each branch. The walk fell back to one link at a time. A chain now stops at a known generation |
| Request only the 8 nearest tables for a link | No difference |
| Load the nearest packs' whole indexes, or their graphs, ahead | One branch 142 to 120 and 140 to 120 round trips; 12 branches 266 to 273 and 276 to 338 |
| Search the first pack alone before the others | No gain, and a round trip more for small batches. The join does it by itself |
| A growing range of at most 256 KiB in merged packs | 10 commits of *short* 20 to 18; 12 branches of *long* 242 to 337 |

Not built: a lookup table of commits alone, which changes the format; and merging only packs that are adjacent in age, which removes the pieces at their source but needs
that age in the log, and makes each merge wait for the slowest one before it.

### Wrong guesses

- "The cache is too small." With 512 MiB the dozen branches still took 350 round trips, for the links and the limit on connections.
- "Read-ahead in merged packs is only waste." Without it a full clone of *short* went from 319 to 1,061 round trips. It had hidden that a batch of lookups ran inside a pass over
  rows, and evicted them. The two now alternate.

## Open

- With 82 MiB, a dozen branches take five times the roofline. The walk and the plan pass over their rows several times, and those do not fit. With 512 MiB it is 2.5 times.
- A full clone loads 16 MiB ahead of its output, so it needs a round trip for each 12-16 MB that it reads: 212 of the 700 above.
- A repack takes at most 2 million objects with the default `--maintenance-memory`, so a larger history stays in several packs.
