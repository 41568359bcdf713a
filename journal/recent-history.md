# The first read, for requests near the tip

## Problem

The [first read](cold-reads.md) served one case in one round trip: the tip of the default branch, unmoved since the repack, with a tree of under 4 MiB.
In the [survey](usage-survey.md), a cold fetch of 3 commits took 8 to 11 sequential pack reads, and a push from a base 5 commits old took 5.
A log of every blocking read showed five causes:

1. An object one commit behind the tip lay among all of history. Each directory level cost a round trip for its rows and another for its entries.
2. Once the branch had moved, its uploads were found one directory level at a time.
3. A push that did not build on the tip waited for the prefix before it asked for the index.
4. Django's lookup table has 4.5 MB, just over the limit of the first read.
5. Only the last 4 MiB of the prefix were read, and one delta base outside them costs a round trip. Curl's prefix has 5.5 MB, and django's 13.5.

The floor is one read after the sync. Figures below are **sequential pack reads** on a cold instance at a fixed latency of 55 ms, in three runs. One number
means that all three agreed. "Live" is the survey's state with 20 pushes after the repack.

## Recent history in the prefix

The repack has a third tier between the tip's objects and history: what up to 128 first-parent ancestors add. Its blobs may take 256 KiB, and its commits and
trees as much. A delta's base is never in a lower tier. The format is unchanged, because the prefix was always "the first entries that include the tree". A pack of up to
4 MiB is read whole, and has no such tier.

One reader, on packs written before and after. The three runs of each were consecutive, and beside those of the other:

| Request | curl, before | after | django, before | after |
|---|---:|---:|---:|---:|
| push, base 5 commits old | 5, 6, 5 | 2 | 5 | 2 |
| fetch of 3 commits | 8 | 2, 3, 2 | 11 | 3 |
| fetch of 100 commits | 10, 9, 9 | 3, 3, 4 | 15, 16, 16 | 9, 8, 9 |
| depth 1 of a commit 30 old | 8 | 2 | 10, 11, 10 | 2 |
| depth 50 | 8, 9, 8 | 2 | 14 | 6, 7, 6 |
| API: changes of the tip | 7 | 1 | 8, 7, 7 | 1 |
| API: log | 4 | 2 | 6 | 3, 2, 2 |
| depth 1 of the tip | 2 | 2 | 2 | 2 |
| MB read by the fetch of 3 commits, first run | 15.4 | 10.8 | 31.4 | 8.6 |
| MB stored after `packlog gc` | 133.5 | 133.1 | 250.1 | 249.6 |
| CPU s of `packlog gc`, one run | 14.3 | 12.7 | 30.2 | 25.8 |

The cost is about 0.4 MB more in each first read. Curl with its last 150 commits pushed in 50 steps and two repacks took 132.7 MB before and 132.1 after.

The first version had one budget of 256 KiB. A commit of translations spent it on blobs after 33 of django's commits. Missing blobs cost two round trips once,
and missing trees two for each level, so trees got their own budget: a fetch of 100 commits of curl went from 9 reads (one run) to 3.

## The reader

Each row is one change on top of those above it, with the binaries alternating.

| Change | Request | Before | After | Cost |
|---|---|---:|---:|---|
| Read a lookup table of up to 8 MiB | push to a new branch, django, live | 3 | 2 | 4.5 MB for requests that the prefix would have served |
| Read the tip's upload and the 7 packs before it, while at most 64 are live | depth 1, curl, live | 6 | 2 | 1 MB more for a push on curl |
| | API commit, curl, live | 3 | 2, 1, 1 | |
| | push after the default branch has moved, django, live | 2 | 1 | |
| Read the whole index if a pushed parent or ref value is not the tip | fast-forward of a protected branch, both | 4 | 1 | 2 to 8 MB |
| | push, base 500 commits old, django | 6 | 4 | |
| Look up the parents together with the thin bases | the same | 4 | 3 | |
| | the same, curl, live | 5 | 4 | |
| Read a prefix of up to 16 MiB whole | push to a new branch, both | 2 | 1 | 1.4 and 9.4 MB |
| | the next push on that instance, django | 1 | 0 | |
| | depth 1, both | 2 | 1 | none |

The last one is a real trade-off. `packlog-bench burst-clones --repository django.git --clones 1` is a burst of 300 pushes on 200 cold instances:

| Prefix read | Push p50, ms | Push p99, ms | MB read |
|---|---|---|---|
| its last 4 MiB | 485, 461, 474 | 712, 663, 635 | 901, 837, 893 |
| **whole** | 429, 427, 427 | 631, 590, 593 | 2,318, 2,211, 2,333 |

That is about 9 Gbit/s for two seconds, on one machine. A store behind one link of that speed would lose what the round trip gains; this was not measured.
Depth-1 clones read the same bytes anyway. The generated repository's prefix is under 4 MiB, so the change does not touch the main job.

The main job is unchanged by the others too. Push p99 was 10.5, 9.8 and 9.3 R before, and 9.8, 9.4 and 9.7 R after, with 4.9 to 5.0 GB read in all runs.

## What failed

| Idea | Result |
|---|---|
| Order the prefix's blobs so that the likely ones are in its last 4 MiB | Not built. Of the 200 commits after a repack, those whose modified files were all there: curl 139 and django 65 in stored order; 82 and 38 by size; 129 and 77 by version count; 144 and 80 by recent versions per byte. |
| Over SSH, start the first read with the advertisement | Built and removed. The read began about 5 ms earlier, and a push on curl took 506, 493 and 462 ms against 455, 439 and 503. Git sends its commands before it builds the pack, so the two overlapped already. |

A test of the bytes of a cold push failed in about one run of ten. A push and its background sync both start the first read. If the push saw the scope set before the
loads had started, its first miss was extended to the whole trailer: 2.2 MB in place of 0.9. A mutex now orders them, and 60 of 60 runs pass.
