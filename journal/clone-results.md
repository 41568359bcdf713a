# Sharing the work of clones

## Problem

In the main job each of 200 cold instances serves about ten clones, seven of them identical depth-1 clones. A warm
instance may serve thousands. The floor for a repeated clone is one copy of its bytes from memory to the socket,
and no store request.

## What is shared

The key is a digest of the repository, the wants, the common haves, the shallow boundary, the filter, the pack
options and the annotated tags that `include-tag` could add. The live packs and the slot are no part of it, so a
burst on other branches does not invalidate a depth-1 clone. The wants are looked up before the cache is, so a
cached result never reveals an object that the repository lacks. Concurrent identical requests wait for the first.

| Option | Server CPU, s | Resident per instance, mean / peak MiB | Push p99, ms |
|---|---|---|---|
| The encoded pack, for clones up to 8 MiB and for any repeated request | 58.0, 62.1, 144.1 | 87 / 140 | 713, 860, 1,827 |
| **The plan: ranges of stored packs, and the checksum after the first write** | 56.7, 57.2, 58.0 | 77 / 108 | 697, 711, 737 |

`packlog-bench burst-clones --seed 2`, 32 idle cores, three alternating runs each. The 144 s run was the first on
that machine and saturated the store, so the fair gain is 1-8% of CPU and 10 MiB. The commit also added output
buffering. A profile on a busy virtual machine had blamed the pack buffers' page faults for 12% of the CPU; on the
idle one they cost less than that suggested. The plan won for its memory, and because it removed three rules
about which packs are worth a buffer.

The cost: a plan that contains newly computed deltas is hashed on every write, so such a hit takes 5-12 ms where
the encoded pack took under 0.1 ms before the socket write.

CPU in ms for Prometheus (111,000 objects, compacted), without the socket write:

| Clone | Cold | Warm, new plan | Cached plan | git 2.39 with bitmaps |
|---|---:|---:|---:|---:|
| full | 64 | 35 | 7.0 | 322 |
| blobless | 25 | 14 | 2.5 | 70 |
| depth 1 | 10 | 2.6 | 0.6 | 529 |
| treeless, walking commits | 97 | | 0.8 | 41 |
| treeless, filtering bitmaps | 14 | 6.5 | 0.9 | 41 |

When a few tips move, the plan is made again, from the stored bitmaps and the cached change list of each new
commit. That is the "new plan" column; patching an old plan could save at most that, and was not built.

`packlog-bench clone --seed 1`, whole server process, against `git http-backend`, on a loaded machine: full 15.9 ms
(0.048 of the peer), blobless 12.5 (0.054), depth 1 6.5 (0.023), incremental 8.0 (0.157).

## Which state a fetch needs

A v2 clone is three requests, and only `ls-refs` shows refs. Syncing in all three would add two round trips.

- The capability list needs the object format, so a cold instance must sync. Guessing SHA-1 would break SHA-256
  clones, and answering in v0 would lose ref prefixes and the unborn HEAD.
- A fetch uses cached state, and syncs when it lacks a want or a shallow commit.
- The last round of a negotiation syncs if a have is unknown. In stateless v0 another instance may have
  acknowledged it, and the client then expects a final ACK.
- Cached state is used for at most 10 s. The first version had no bound, so an instance that never listed refs
  would have served a deleted repository for ever.

The price: for 10 s after a repository is deleted and created again with the other hash algorithm, a v2 clone can
fail with "mismatched object format"; after a rename, it can get an error that names the new URL, not a redirect.

`packlog-bench wake`: a cold depth-1 or full clone of a 1 MB repository takes 4 sequential round trips (p50 4.2 R).
