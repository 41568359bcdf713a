# Why clones delayed pushes on a large repository

## Problem

On django (572,000 objects, a pack of 253 MB, a tip of 13 MB), 200 clones raised the push p99 from 0.6 s to 2-5 s.

A trace and a profile of `burst-clones --repository DJANGO --clones 200` show that volume is the first cause. The 200 cold instances read 10 GB in
10 s, and 2.3 GB even with one clone. With store, proxy and generator on the same 32 cores that is about 100 CPU seconds, so every stage of a push
slows down, also those that read no pack. The instances' own CPU time:

| Part | Share |
|---|---:|
| Reading from the store, with page faults and checksums | 23% |
| SHA-1 of the responses | 13% |
| Planning | 10% |
| Writing to clients | 9% |
| Writing evicted blocks to the disk cache | 9% |

Only the last is waste. The others are within a small factor of two copies and one hash, which is the floor unless the store carries the clone.

## Inside the block cache

**A large response flushed the cache.** A full clone passed 250 MB through 70 MB of memory and on to the disk. Chunks that only such responses have used now
share a quarter of the memory, first in, first out, and reach the disk on their second use (or, [since then](checkouts.md), their first). The price is one more read of the pack by an instance that
serves it twice. Server CPU for the run went from 62 to 55 s, between two commits that also differ in other ways.

| Option | Drawback |
|---|---|
| Do not cache them at all | Concurrent clones on one instance would each read the whole pack. |
| Pin the tip's blocks | Needs a rule for how many repositories, and for how long. |
| **A bounded share** | A response just above 3/4 of the cache is no longer served from memory. |

**A push waited for a clone's whole read.** A block that is part of a 2 MiB load arrives with its end. A push that waits for up to 24 blocks now requests
them by themselves once such a load is 120 ms old, and takes whichever ends first. In virtual time, at 30 ms per block and request, the wait fell from 1,970 to 200 ms.
Requesting them at once would save 120 ms more, but would double the requests of every cold push on a fast link, which waits for its own read-ahead.
The 120 ms is about two round trips; it was not tuned.

## Results

Single runs on one machine that had other work. R is the measured round trip, of which 55 ms are injected.

| Run | Machine busy | Push p99, ms | R, ms |
|---|---:|---:|---:|
| django, 200 clones, before these two changes, with priorities and the tip hint | 82% | 543 | 59 |
| django, 200 clones, three runs after them | 89-100% | 1,039; 2,443; 4,603 | 75; 176; 292 |
| **django, 200 clones**, with later work on the commit path | 59% | **447** | 58 |
| django, 1 clone, the same commit | 51% | 432 | 57 |
| `--shape large`, 200 clones, the same commit | 32% | 462 | 57 |
| `--shape large`, 2,000 clones, the same commit | 100% | 6,747 | 304 |

The p99 follows the machine's load, so these runs do not show what the two changes gain. Their tests do, in virtual time. The last row needs 320 CPU
seconds for 10 s of arrivals. Priorities act inside one process, and cannot protect a push from the other instances and the store on the same cores. [Large clones now yield](large-clone-pacing.md) to those too.

## Clones during a long burst

With 20,000 new branches in dozens of merged packs, 37% of the CPU time of fetches went to proving that a new object has no copy in an earlier pack: one
search per object and pack.

| Full clone with 8,100 new branches in 23 packs | CPU ms |
|---|---:|
| A search per object and pack | 285 |
| **One pass over all lookup tables with a bit filter, and searches only for its matches** | 173 |

Joining the sorted keys with each table was tried first, and gained 4% (149 to 143 ms, with 4,000 branches): it is still one step per object and pack.
What remains is linear in the objects sent. Each clone repeats it, because each wants other tips.
