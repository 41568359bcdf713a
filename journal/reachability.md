# Reachability: change lists, and few bitmaps

## Problem

A clone must learn which of 100,000 objects its 1,050 wanted refs reach, on an instance that has never seen the
repository. Git's answer is one bitmap per selected commit, over one closed pack. Here only the oldest pack is
closed, packs come and go several times a second, and each has its own object numbering.

The floor is one operation per selected object, about 0.3 ms for 100,000 objects (an estimate), and no read
beyond the index.

## Options

| Option | Result |
|---|---|
| Compare trees for every request | Measured. It is the fallback for packs without a graph: 76-91 ms with every comparison cached, and about 15 CPU seconds uncached on git.git. |
| A bitmap for every tip | Not built. By arithmetic, 1,000 bitmaps of 100,000 bits are up to 16 MB, against a 20 MB pack. |
| A bitmap for some tips, tree walks for the rest | Not built. Each of 1,000 branches would need its trees inflated. |
| Bitmaps with a frontier of external objects | Not built. The frontier of one commit in an upper pack is most of its tree. |
| **A change list for every commit, and about ten commit bitmaps** | Chosen: 2.8 ms. |

A change list is the objects that a commit adds to its parents. It depends only on the commit, so it needs no
closed pack, and it stays true under any compaction of the other packs. The lists of a history add up to about
one entry per object. The same function computes a missing list at request time, so there is one walk for
compacted packs and for uploads.

Bitmaps only shorten that walk, and exist only where the closure is inside the pack. The bitmaps of the default
branch's tree and subtrees let a depth-1 clone run without inflating a tree.

## Measurements

`go test ./internal/repository/odb -run '^$' -bench Repository -cpu 4`, with `TEST_REPOSITORY` for a real repository. The
32-core machine was shared (load average 50-150), so times vary by about a third.

| Repository | Objects | Commits | Commit records | Bitmaps | Whole trailer |
|---|---:|---:|---:|---:|---:|
| generated, 1,050 refs | 100,018 | 12,100 | 361 KB | 128 KB | 47.9 bytes per object |
| prometheus, 28 refs | 110,997 | 14,428 | 398 KB | 94 KB | 47.5 |
| git.git, 1 ref | 251,877 | 54,132 | 1,373 KB | 167 KB | 49.9 |

| Select every ref, warm | generated | prometheus |
|---|---:|---:|
| no graph, comparisons cached | 91 ms | 97 ms |
| graph and bitmaps | 2.8 ms | 0.15 ms |
| the same, and 300 uploads | 8.8 ms | 2.4 ms |

| Change | Before | After |
|---|---:|---:|
| No run containers in bitmaps (select, generated) | 34.5 ms | 2.8 ms |
| Skip equal tree entries byte-wise (comparison CPU, git.git, compacted) | 7.6 s | 6.0 s |
| Two-generation content cache in place of 2,048 direct-mapped slots (comparison CPU, git.git as imported) | about 20 s | about 15 s |

The last row subtracts the 6 s of the compaction that ran in the same profile.

## Wrong guesses

- Run-length containers looked free: they made the bitmaps 16% smaller. The library validates them in quadratic
  time and recounts them on every insertion, which was nine tenths of a selection.
- A direct-mapped cache looked sufficient for delta bases. It is after compaction, where chains follow history.
  An imported pack's chains do not, and a larger recency cache recovers only a quarter of the loss.

## Uncompacted imports

Comparing every commit's trees cost the first full clone of git.git about 15 CPU seconds and 24 round trips on each
instance. A large import is now read in delta order: see [ten-times-inputs.md](ten-times-inputs.md).
