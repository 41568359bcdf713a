# A routing index for old objects

## Problem

[Promotions](promotions.md) leave the merged packs of a busy repository live until its load ends: hundreds an hour. A lookup of an ID that the [upload index](upload-index.md) lacks read the table of each.
Beside 770 such packs, a cold fetch of one old branch made 774 reads in 10 round trips. And a location has 32 bits, which 30,000 objects a second exhaust in 40 hours.

**The limit** for an old branch in two packs is a route, a row and the entries: about 6 reads in 3 round trips.

## Design

A *run* maps the first 6 bytes of an ID to a position among the objects of some packs. [The pack format](../docs/pack-format.md#routing-index) has the layout.

| Part | Decision | Reason |
|---|---|---|
| Entry | 6 bytes of the ID, and the position, not the pack | A hit leads straight to the row. With 4 bytes, an hour of the target would give a false match for 2.5% of the IDs. |
| Layout | Sorted, with a free slot for every 8 entries, each entry at or just after its interpolated slot | One block per search. In a dense array of 10⁸ entries the error of an interpolation is 50 KB (computed). |
| Copies | All are kept, and a search doubles its steps | Any copy may be pruned. A popular delta base displaces thousands of entries. |
| A second table | Commits and tags only | Wants, haves and walks of history search a thirtieth of the bytes |
| Packs of a run | Each pack carries its run's ID and its offset | No list to match in each slot. Pruning may remove any pack, and a fork's copy of the mark means nothing. |
| Levels | Consecutive runs are merged once the first is no larger than the others together | At most 6 runs in the first hour and 30 in 14 days. An entry is written 7.6 times: 2.6 KB per push, or 1.3% (computed from the planner). |
| Parts | A run above the size of a segment has one file for each range of IDs | Bounded spool. One job still writes all parts. |
| Loss | The block cache marks the file, and the same search reads the tables of the run's packs, in the same order | No caller can tell. The first reader removes the run from the log, and the next job covers its packs again. |

**Locations.** Every live pack keeps an ordinal, which costs a request nothing: lists share one order per state, and a run is one group of it. Only the segments and the newest packs, up to a billion objects, get locations.
A search that finds an object in another pack fails with the packs that its whole batch needs. The view then repeats the operation on a list that has located those, as it does after a deleted pack.
The bitmaps of a request were dense from location 0, which is 13 MB after an hour; they are now sparse.

**Fetches.** A want that is neither the default branch nor in an indexed upload is searched in the runs first. With more than four haves, the fetch then follows its parents for up to 64 commits.
If it meets a have and no merge, it ignores the other haves.

## Gains

Reads of packs and runs by a cold instance that has the state, in virtual time. The branch has six commits in two packs. With the index, 24 newer packs also await their merges.

| Repository | Unknown haves | Reads | Round trips | MB |
|---|---:|---:|---:|---:|
| 140 small packs, without the index | 0; 256 | 129; 144 | 3; 4 | 2.0; 2.2 |
| 770, without the index | 0 | 774 | 10 | 11.4 |
| Either, with one run | 0; 256 | 5 | 5 | 0.2 |

The next table has an hour of the target in its worst shape: 109 million entries in six runs, and packs of 135,000 objects. [The test](routing-index-full-size.patch) takes two minutes. Ranges are over three bases.

| Change, cumulative | No unknown have | 256 unknown haves |
|---|---|---|
| The runs; one base, and a branch in small packs | 51 reads, 7 round trips, 18 MB | 122, 6, 56 MB |
| Walk from the want to a have | 57-64, 6-7, 21 MB | 61-67, 7-9, 29 MB |
| Then search the runs and segments before the newest packs | **27-34, 6, 3.9 MB** | **28-34, 7-8, 3.8 MB** |

**The aim of 30 reads in 5 round trips is missed.** Twelve reads are a block and the checksums of each run. The round trips are a route and a row for each pack of the branch and for its base, and then the trees and the entries.
Without a base among the haves, each unknown have still costs a read in every run whose table of commits is too large to load whole.

A fetch of a push beside 5,000 merged packs takes 1.9-2.0 ms (`BenchmarkFetchOfAPush`, two runs on a saturated machine, which gave 2.6 and 4.0 ms beside 65 and 290).

With four real instances, segments of 12,000 objects and 22,000 small pushes in 110 s, the index read 5.7 MB and wrote 15.8 MB, and all 532 fetches of old branches had the right objects.
Repositories without a backlog are unaffected. Before and after the first commit, `wake` made 397 and 404 GETs, and `history --pushes 2000` 106-146 and 93-154 in three runs each.

## Merges and fetches of the default branch

The upload index had [moved cost to these](upload-index.md#gains). Labelling each load with its call stack showed that half of a merge's bytes are indexes of segments, which repacks keep replacing, and a third those of merged packs. Walks of history read most of both.

The upload index knows the push of a recent object, and each merged pack the range of its pushes. So a search now reads only the few packs that span that push, instead of the 32 newest.

The busiest repository of `mixed` alone: 200,000 objects, 16 instances, 50 pushes and 2 merges a second. MB (reads) of the merge API in seconds 15-50, one run each.

| | Merged packs' indexes | Segments' indexes | Whole run, P |
|---|---:|---:|---:|
| Before | 53 (560) | 73 (163) | 0.30 |
| Only the packs that span the push | 35 (379) | 84 (220) | 0.37 |
| Also [no read-ahead in segments](routing-index-segment-blocks.patch) for four rounds; dropped | 36 (372) | 83 (358) | 0.34 |

**So the total was not won back.** The first change saves a third of the reads in merged packs, but the runs differ by more than that: in the second, merges also read 37 MB of entries from segments.
The walk does need those rows of the segment, since a commit's tree and parents are stored as positions. Each instance pays that once per repack, as it did for the fetches of pushes before.

## What failed

- **A lost run first failed the read, and the view retried without it.** Every request retries, but `verify` does not, and reported the repository as damaged. Other jobs rely on live packs in the same way.
- **A store that answers 500 for a damaged file, as MinIO does, failed every search and merge of its run.** Seven isolated failures, which take about a second, now count as damage. A wrong verdict costs one rebuild, and an outage gives none.
- **Six callers used a set outside a retry, and failed for good beside a pack without locations:** `verify`, the check of copies, promotions, regroupings, the repack after a rename, and a push's omission of stored objects.
  The suites showed them when `newNumbering` was changed to locate only 7 objects of a list with several packs. None gave a wrong answer. They now use `View.RetryOnSamePacks`.
- **Searching the runs together with the newest packs for every ID** would cost a lazy fetch of 2,000 blobs 10,000 reads (computed), though a segment has them all. Only commits are searched so.

## What stays

The index covers only a backlog, so it replaces none of [the four older paths](upload-index.md#what-was-deleted-and-what-stays): they serve live uploads and quiet repositories. The search by age still serves a fork, which inherits no run.

- Segments are not covered. An absent ID costs a read of each, and the default branch adds at least 700 a day at the target.
- Each state still had every pack, until [cohorts](cohorts.md).
- A merge of runs starts again after a crash or a `condemn`. The largest reads 25 GB.
- A request that walks through `k` packs without locations starts again `k` times. One that needs over a billion of their objects fails.
- `verify`, an exhaustive pruning and the repack after a rename read every pack, so they fail above two billion objects.
- Collection may delete a replaced run at once. A request that still uses it then reads the tables of its packs.
