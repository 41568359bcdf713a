# Writing a clone from stored entries

## Problem

A clone's floor is hashing its bytes: the pack checksum is SHA-1, about 12 ms for 19.6 MB on the development machine. A
response that repeats an earlier one need not even do that. The response must also stay correct when the same
object is in several packs with deltas in opposite directions, and when a pack is deleted in the middle of it.

## Design

A plan lists steps in one fixed order: copy a run of entries verbatim, copy one delta under a new header, or
compress one object again. A delta is reused only if its base was written earlier or is at the client, which
rules out cycles without a search.

A window of steps is read completely before any of it is written. So a missing pack always leaves the output
between two entries, and the remaining IDs are planned again on the new packs. The plan holds its rows for that
purpose, because the index is deleted with the pack. An entry above 8 MiB goes through a temporary file, since a
replacement may encode it differently.

## Measurements

`go test ./internal/repository/odb -run '^$' -bench Repository -cpu 4`: select, plan and write the compacted generated
repository (100,018 objects) on a warm cache. The machine was shared, so allocations are firmer than times.

| Step | Full clone | Allocated | Blobless | Allocated |
|---|---:|---:|---:|---:|
| first version | 70 ms | 20.8 MB | 49 ms | 6.7 MB |
| no run containers (32 ms, see reachability.md), and a delta stays verbatim across the 1 MiB limit of a run | 24 ms | 2.8 MB | 18 ms | 6.7 MB |
| rows shared with the cache in place of copied IDs, smaller steps, tags in the prefix | 25 ms | 0.4 MB | 13 ms | 2.9 MB |
| a kept plan, with the hash states of its first write | 0.04 ms | 0.01 MB | | |

A depth-1 clone takes 2.2-3.4 ms, mostly hashing. The figures exclude writing to a socket.

## Fresh memory is the cost on a cold instance

A profile of `packlog-bench burst-clones` on 30 instances put 40% of the servers' CPU time in page faults and 6%
in SHA-1. Twelve points were the cache of finished responses, which copied each pack into a new buffer, and 6.5
were plans. On this virtual machine, first touching memory cost 0.7 ms per MB, and 3.7 ms in one trial that
probably got pages which the host had reclaimed. Huge pages gave 0.14 ms in the other trials, but that slow trial
used them too, so they were not adopted.

So a plan became small enough to keep, and it records the hash state after each window. A repeated response is
then a copy from the block cache, and can still resume hashing if a pack disappears.

## Wrong guess

SHA-1 looked like the cost to design around. It was a seventh of the page faults.

## Caches

The memory cache is otter, whose admission policy may reject a new block when it is full. A request therefore
pins the chunks that it loaded, or read-ahead would be lost before use. The disk cache takes only what memory
evicts: writing through would put 5 GB on disk during the main job, for blocks that nobody reads back. It is a
ring buffer in one unlinked file, which needs no cleanup after a crash. Neither alternative was measured.
