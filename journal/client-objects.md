# What the client of a fetch has

## Problem

A fetch subtracted the client's whole history, on the assumption that a bitmap is near, and then its whole tree. Without a near
bitmap, a one-commit fetch of 7 objects cost 2.0 to 4.9 s of CPU at 5 million objects. With one, but 10,000 commits after the
repack, the tree cost 356 ms at 200,000 files. Git needs 40 ms.

## Decision

The objects to send come first, from change lists. The search for those that the client has is then bounded by their number:

1. The bitmaps of the first pack are used if the walk to them passes at most 4,096 objects, plus 8 per candidate.
2. Otherwise the trees of the client's commits are compared with those of the wanted tips, path by path, as git's `pack.useSparse` does.
   Unlike git, the walk also enters deleted directories, so it finds the sources of renames.

The cost: without a bitmap, a copy of a file in an unchanged directory, or a revert to an old version, is sent again. Git without bitmaps does that too.

## Measured

One run each on a loaded machine, with 30 to 80 ms per store request. Warm is the mean of 20 different one-commit fetches; the burst is 150 of them
in 2 s on 3 cold instances.

| Repository, and commits since its repack | Warm CPU, before | After | Burst p99, before | After |
|---|---:|---:|---:|---:|
| Generated, 1.25 million objects, 508,000 files; 5,000 | 816 ms | 11 ms | 15.1 s | 0.62 s |
| golang/go; 1,000 | 43 ms | 9 ms | 1.24 s | 0.67 s |
| postgres; 1,000 | | 7 ms | | 0.68 s |
| Generated, 10 million objects, 500,000 files; 1,000 | | 12 ms | | 0.86 s |

Two figures got worse. A warm fetch waits for 3 or 4 sequential requests instead of 2, because no earlier fetch has loaded every index.
A fetch of 300 commits of golang/go took 133 ms instead of 58 while the search compared the trees of 256 commits. It now compares only the tips, which was not measured there again.

## Trees from the snapshot

With several segments, each tree is searched in all their lookup tables. Thin fetches of up to 16 commits, diffs and merges therefore read trees from the
snapshot of the default branch, and only commits from the segments. On 10 million objects, cold:

| Sequential store requests | Segments | Snapshot |
|---|---:|---:|
| One-commit fetch | 19 | 9 |
| Diff over 300 commits | 21 | 12 |
| Merge of a branch that is 300 commits behind | 35 | 26 |

Ten of the merge's requests find its base: reading ahead looks up commits in every segment. Before diffs were read breadth first, that diff took 118 requests at 1.25 million objects.
