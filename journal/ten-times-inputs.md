# Ten times the usual objects, refs and file size

## Problem

Time and memory must grow no faster than the job. One gap was known: a cold full clone of git.git, just imported and
not yet compacted, cost 15 to 29 s of CPU where git needs 2.6 s.

## Method

Each request ran on a new `packlog serve` process (cold caches, `GOMAXPROCS=4`, background compaction off) over the store
of `packlog dev`, with 30-80 ms latency. A script sent the protocol's requests, discarded the packs, and printed their
object counts. A cell is **wall s / server CPU s / peak resident MiB**, from one run; an idle process has 35 MiB. The load
average was 120 to 190 on 32 cores, so wall times are upper bounds and CPU times are inflated. "Compacted" is after
`packlog gc NAME --grace 0s`. The incremental fetch is 10 commits, and 1 commit for the files.

## Objects

A linear history of three edits per commit: 9,000 commits over 1,125 files, and 90,000 over 11,250.

| Request | 97,878 objects | 989,445 objects | CPU ratio |
|---|---|---|---:|
| Push | 0.9 / 0.71 / 92 | 16.2 / 6.70 / 429 | 9 |
| Depth-1 clone | 0.5 / 0.08 / 49 | 1.9 / 0.55 / 113 | 7 |
| Blobless clone | 1.1 / 0.48 / 123 | 15.4 / 6.40 / 480 | 13 |
| Full clone | 1.3 / 0.48 / 117 | 9.8 / 6.02 / 451 | 13 |
| Incremental fetch | 0.4 / 0.03 / 41 | 1.1 / 0.08 / 61 | 3 |
| `packlog gc` | 6.1 / 2.85 / 178 | 38.7 / 33.4 / 1,015 | 12 |
| Compacted: depth-1 clone | 0.2 / 0.02 / 41 | 0.6 / 0.04 / 47 | 2 |
| Compacted: blobless clone | 0.4 / 0.03 / 46 | 1.1 / 0.31 / 125 | 10 |
| Compacted: full clone | 0.4 / 0.03 / 47 | 1.1 / 0.37 / 144 | 12 |
| Compacted: incremental fetch | 0.5 / 0.03 / 43 | 1.6 / 0.14 / 74 | 5 |

## Refs

Each branch has its own commit, so a full clone sends one `want` per ref. A push of 500,001 refs is refused in 1.7 s,
with a message that names the limit of 500,000.

| Request | 50,001 refs | 499,999 refs | CPU ratio |
|---|---|---|---:|
| Push of every ref | 1.1 / 0.71 / 132 | 10.9 / 7.30 / 819 | 10 |
| `ls-refs` | 0.2 / 0.07 / 55 | 1.3 / 0.74 / 204 | 11 |
| Push of one ref, without the advertisement | 0.4 / 0.06 / 53 | 1.6 / 0.54 / 195 | 9 |
| Depth-1 clone | 0.2 / 0.07 / 53 | 0.8 / 0.48 / 195 | 7 |
| Blobless clone | 1.4 / 0.76 / 117 | 10.8 / 10.4 / 675 | 14 |
| Full clone | 1.7 / 0.83 / 109 | 8.7 / 10.6 / 684 | 13 |
| Incremental fetch | 0.3 / 0.07 / 52 | 0.8 / 0.48 / 191 | 7 |
| `packlog gc` | 4.8 / 3.12 / 155 | 49.7 / 37.0 / 966 | 12 |
| Compacted: depth-1 clone | 0.3 / 0.07 / 50 | 1.2 / 0.52 / 144 | 7 |
| Compacted: blobless clone | 1.0 / 0.25 / 93 | 5.5 / 4.43 / 378 | 18 |
| Compacted: full clone | 0.8 / 0.24 / 93 | 4.5 / 4.09 / 426 | 17 |
| Compacted: incremental fetch | 0.3 / 0.04 / 49 | 1.0 / 0.51 / 142 | 13 |

The small requests grow with the refs because a cold instance loads all of them once.

## One incompressible file

| Request | 100 MiB | 1 GiB | CPU ratio |
|---|---|---|---:|
| Push | 2.3 / 0.83 / 47 | 16.3 / 8.22 / 56 | 10 |
| Depth-1 clone | 1.6 / 0.51 / 143 | 12.9 / 5.81 / 922 | 11 |
| Blobless clone | 0.2 / 0.02 / 36 | 0.2 / 0.01 / 36 | |
| Full clone | 1.7 / 0.46 / 143 | 17.0 / 5.26 / 949 | 11 |
| Incremental fetch | 0.2 / 0.01 / 36 | 0.3 / 0.01 / 36 | |
| `packlog gc` | 5.7 / 1.32 / 151 | 26.0 / 12.2 / 939 | 9 |
| Compacted: depth-1 clone | 2.1 / 0.45 / 142 | 15.2 / 5.84 / 944 | 13 |
| Compacted: blobless clone | 0.2 / 0.01 / 40 | 0.3 / 0.02 / 38 | |
| Compacted: full clone | 2.5 / 0.50 / 143 | 27.0 / 5.48 / 945 | 11 |
| Compacted: incremental fetch | 0.2 / 0.01 / 40 | 0.2 / 0.02 / 37 | |

## The clone of an uncompacted import

Without a commit graph, a clone compared each commit's trees with its parents'. The delta chains of an imported pack do
not follow history, so the 32 MiB content cache missed, and the same deltas were applied many times. The floor, without
stored reachability data, is to inflate each commit and each tree once.

| Option | Result |
|---|---|
| Copy the pack if every ref is wanted | Not built. It is wrong after a ref is deleted or rewound, and a push may hold unreachable objects. The stored format does not record that. |
| Prove that every object is referenced, then copy | Not built. It reads every tree too, and fails if one ref, such as a notes ref, is not wanted. |
| **Visit each directory level in the preorder of the delta forest** | Chosen. A tree's base is still cached, and only the entries that differ from the previous tree are looked up. It is exact for any wants. |

It applies from 1,024 commits without a change list in the first pack; that threshold was not tuned. The result is cached
as two bitmaps, so a later clone, after more pushes, compares only the new commits.

| Cold request | Before | After |
|---|---|---|
| git.git, full clone (419,403 objects) | 21.1 / 35.5 / 882 | 10.8 / 8.3 / 574 |
| git.git, blobless clone | 23.3 / 34.5 / 953 | 23.0 / 8.1 / 553 |
| 989,445 objects, full clone | 20.9 / 8.96 / 572 | 9.8 / 6.02 / 451 |
| 97,878 objects, full clone | 1.9 / 0.80 / 155 | 1.3 / 0.48 / 117 |

The first version read each commit a second time for its tree. 500,000 commits overflow the cache of parsed commits, and
the full clone took 14.3 s of CPU. Keeping the tree IDs from the history walk gave 10.6 s, for 150 MiB more at the peak.

## Open

- git.git's 8.3 s are still three times git's 2.6 s, which was measured in another run. In a profile, the trees took 52% and parsing the commits 22%.
- A clone of a 1 GiB file passes through the 512 MiB block cache, which it fills. Streaming would need only the read-ahead.
- A compacted clone with 500,000 wants takes 17 times the CPU of one with 50,000. It was not profiled.
- A depth-50 clone of the uncompacted git.git takes 10 s of CPU.
