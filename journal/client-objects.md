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

A fetch of 300 commits of golang/go took 133 ms instead of 58 while the search compared the trees of 256 commits. It now compares only the tips, which was not measured there again.

## New objects among segments

With several segments, each new ID was searched in all their lookup tables. Reading trees from the snapshot halved that, but a fetch then found them one level at a time.
The pack of a commit holds all that it changes, and the client's versions as delta bases. Sequential store requests on 10 million objects, 10,000 commits after the import,
one run each, on a bucket in which a bug had stored each segment twice:

| Change | Cold fetch of 1 commit | Warm | Of 300 | Merge | File history |
|---|---:|---:|---:|---:|---:|
| Before: trees from the snapshot | 18, 127 MB | 5.7 | 33, 307 MB | 26 | 40, 255 MB |
| Search the recent packs first; select from the commits' own packs | 4, 8 MB | 1.2 | 31 | 20 | 40, 217 MB |
| Count small segments as recent | | | 12, 39 MB | 20 | |
| Search uploads before segments after the snapshot too; read former trees ahead | | | | 12 | 45, 170 MB |
| Reuse the locations that commit graphs show | | | | | 41, 122 MB |

I expected the merge's rounds to be misses of its base in the snapshot. They were its source's trees, in an upload that was searched last.

A file's history did not get faster. A stack trace of each round shows about 12 for the commits that the changed-path indexes name, 10 for the parents between segments,
and 10 for the root commit, whose 500,000 paths exceed the index's limit, so that its trees are read level by level. Recording in each posting whether the path was added would remove those 10.
