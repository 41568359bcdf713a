# Building one pack from many

## Problem

Compaction has two jobs. Merging small uploads must keep up with 3,000 pushes/s. A settled repository must take at
most 1.2 times what `git gc` leaves, in a layout that a cold instance reads with few ranges. Both outputs replace
their inputs, so they must be right.

## Design

| Step | Merge | Optimize |
|---|---|---|
| Download each input once, in order, to a local spool | yes | yes |
| Take each object from the first input that has it, which rules out delta cycles | yes | yes |
| Prefer a later input's delta to a whole copy, unless that closes a cycle | yes | yes |
| Mark the default branch's snapshot, tags and branch tips; rewrite those whose base is unmarked | | yes |
| Bound chains at 50, and at 10 among marked objects | yes | yes |
| Search deltas for whole objects, with git's order, window and size rules | | yes |
| Index the output as if it were pushed, and compare its IDs with the inputs' | yes | yes |
| Write a commit graph | from the output alone, unless the inputs have 64 MiB | with bitmaps |

Existing deltas are always kept. A pushed delta is against the previous version of the same file, which a window
search is unlikely to find when a thousand branches interleave, and the search then costs time only for whole objects.

Paths come from the trees in delta order, parsing only the entries that differ from the base. There is no history
walk, so the input need not be closed.

The optimized layout is: snapshot blobs, tags and tip commits, snapshot trees, other commits, other tags, other trees,
other blobs. A depth-1 clone is the first three sections and a blobless clone the middle five. The first layout had
the snapshot's blobs after its trees, between those trees and their deltas, so a blobless clone had to rewrite the
base distances. In a pack of over 4 MiB, each of the first three sections is followed by one for the [recent history](recent-history.md). A merged pack has these sections once for each chain of commits: see [long-histories.md](long-histories.md).

## Size

`BenchmarkOptimizeFiles` on prometheus's first 3,000 mainline commits (57,310 objects), either as 3,000 thin pushes
made by git (39.9 MB) that are merged 64 at a time, or as one pack without deltas (193 MB). Sizes are of the git pack,
without the index. Each row changes one thing.

| Variant | From pushes | From no deltas |
|---|---:|---:|
| `git pack-objects --no-reuse-delta` (2.39) | 33.57 MB | 33.57 MB |
| **packlog** | **33.34 MB** | **32.43 MB** |
| no delta search | 43.30 MB | |
| search ordered by size only, without paths | 37.22 MB | 71.96 MB |
| no snapshot section | 31.23 MB | |
| a whole copy whenever a chain reaches 50 | 33.46 MB | |
| optimized after every 100 pushes, 30 times | 33.62 MB | |

The snapshot section costs 7% here. That buys a depth-1 clone from one range, with no delta against history.
Thirty repacks end within 1% of one. The final code, with a bounded path hash, gives 33.44 and 32.60 MB.

## Long chains

Each push is a delta against the one before, so a busy file forms one chain that grows by a link for each push.
Cutting it stores a whole copy every 50 versions. Instead, the object at the limit is tried against its ancestors at
depths 0, 1, 2, 4, 8, 16 and 32, and takes the fewest bytes for each level of depth that it frees. The choice needs no
state, so later merges leave it alone.

| 1,000 edits of one file, merged after every 20 | Whole copy | Ancestor |
|---|---:|---:|
| 2 KB file | 113,202 bytes | 104,226 bytes |
| 50 KB file | 203,798 bytes | 166,708 bytes |

We expected this to matter in general. On prometheus it gains 0.4%, because few files change that often and the
search recovers most cuts. It stays for the main workload, where every push changes the root tree.

## Time

On 8 of 32 shared AMD EPYC cores, with verification, the commit graph and bitmaps; single runs on a memory store.

| Input | Objects | Time | Pack before and after |
|---|---:|---:|---:|
| 3,000 pushes | 57,310 | 2.4 s | |
| no deltas (git's search: 10.8 s, unpinned, 8 threads) | 57,310 | 4.8 s | 193 to 32 MB |
| import of prometheus | 138,265 | 6.2 s | 164 to 131 MB |
| import of git.git | 419,403 | 13.7 s | 318 to 282 MB |

On git.git, the commit graph and bitmaps took about 13 CPU-seconds, the search 7.6 and the paths 3.6.

`BenchmarkMergePushes` merges 300 thin pushes of 10 files on one core at 6,300 to 8,600 pushes/s, depending on the
machine's load. Doubling the spool's buffer, instead of letting `append` grow it, cut a merge's allocations from 41 to
25 MB; the gain in time was within the noise.

## Limits and faults found

- An object over an eighth of the memory limit is not searched. At first the limit was an eighth of one worker's
  share, which on 32 cores excluded every file over 1 MiB. Large objects now get one worker with all of the memory.
- A merge's output can be younger than an upload that repeats one of its objects as an uncompressed thin base, so
  that copy can win. The search therefore compresses any whole entry that is larger than its content.
- Two objects that an earlier search left whole are not compared again, as in git.
