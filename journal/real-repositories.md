# Round trip of five public repositories

## Method

Each repository was pushed with `git push --mirror` over HTTP to `packlog dev` (two instances, 30-80 ms store latency,
background compaction off, `GOMAXPROCS=4`). Then came a mirror, a depth-1 and a blobless clone; `packlog gc NAME --grace 0s`;
a restart with empty caches; the three clones again; and `packlog verify`. Each clone was compared with the same clone of
the source: refs, peeled values, object set, shallow file and `git fsck` (connectivity only for the blobless one).

The copies lack blobs of 4 MiB or more, so four of them are limited to their branches, tags and notes, which are complete.
Times are single runs at a load average of 80 to 250 on 32 cores, and include git 2.39's own work. They are upper bounds.

## Results

All 30 clones were identical to the source's, and `packlog verify` passed on all five.

| | git/git | vim/vim | boostorg/boost | redis/redis | JetBrains/JetBrainsMono |
|---|---:|---:|---:|---:|---:|
| Shape | many objects | many tags | submodules | long history | binaries |
| Objects | 489,186 | 234,824 | 299,300 | 94,856 | 12,309 |
| Commits | 85,403 | 24,335 | 94,401 | 19,252 | 382 |
| Refs | 1,017 | 19,878 | 181 | 398 | 104 |
| Push, s | 11.3 | 281.7 | 8.4 | 4.6 | 3.6 |
| Instance's peak after the push, MiB | 412 | 503 | 320 | 242 | 325 |
| Instance's peak after the clones, before / after gc, MiB | 864 / 344 | 532 / 250 | 437 / 106 | 290 / 172 | 334 / 138 |
| Mirror clone, before / after, s | 51.1 / 32.1 | 31.1 / 22.1 | 18.7 / 7.0 | 9.6 / 20.1 | 3.6 / 8.1 |
| Depth-1 clone, before / after, s | 1.1 / 0.8 | 4.5 / 1.2 | 0.2 / 0.2 | 1.9 / 0.5 | 0.9 / 0.6 |
| Blobless clone, before / after, s | 6.6 / 15.1 | 3.9 / 3.1 | 8.7 / 4.8 | 1.6 / 0.8 | 0.5 / 0.3 |
| Depth-1 bytes over git's, before / after | 1.07 / 1.06 | 1.03 / 1.03 | 1.00 / 1.00 | 1.03 / 1.03 | 1.00 / 0.97 |
| `packlog gc`: CPU s, peak MiB | 69.7, 1,455 | 26.9, 1,111 | 22.1, 644 | 11.5, 648 | 8.1, 465 |
| `git gc`: CPU s, peak MiB | 19.5, 553 | 8.1, 405 | 9.4, 309 | 2.6, 213 | 0.8, 110 |
| Settled bucket, MB | 314.1 | 221.5 | 72.3 | 141.1 | 106.2 |
| After `git gc`, with indexes, MB | 346.0 | 232.8 | 85.6 | 149.0 | 108.8 |
| Ratio | 0.91 | 0.95 | 0.85 | 0.95 | 0.98 |

- `packlog gc` takes 2 to 10 times the CPU time of `git gc`, and 2 to 4 times the memory.
- Of Vim's push, 206 s are the client's CPU time, which is quadratic in the ref count ([ref-advertisement.md](ref-advertisement.md)).
- JetBrainsMono's binaries are fonts and images under 4 MiB. A generated repository stood in for larger ones: two random
  files of 100 MiB, one in three versions, in two pushes. It passed `git fsck` after collection. The instance peaked at
  847 MiB, and the settled size was 300 MiB although the versions differ by a few bytes.

## A wrong measurement

The first run kept the instances and their background compaction. The clones "after gc" then returned exactly the bytes
of those before it, so they proved nothing about the new pack. Hence the restart.
