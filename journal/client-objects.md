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
