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

The cost: a plan with many newly computed deltas is hashed on every write, so such a hit takes 5-12 ms where
the encoded pack took under 0.1 ms before the socket write. A plan with few keeps them: see [fetch-encoding.md](fetch-encoding.md).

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

## The tags of a single-branch clone

`git clone --depth 1` implies `--single-branch`. It asks for the branch with `include-tag`, and then silently drops each listed
tag whose object the pack lacks. So the instance that sends the pack must know every tag that another one has just listed. Making
it sync raised the depth-1 clone's p50 in the main job from 86 to 140 ms.

That round trip is the floor if requests go to random instances. The fetch request is the same, byte for byte, whether or not a tag was
pushed a moment ago: git repeats nothing from the listing but the branch's ID. The answers must differ, so the instance must read the
store after the command began, and all it knows of that instant is that the request has arrived.

| Option | Why not |
|---|---|
| Sync beside the sending of the pack | The first 12 bytes of a pack hold its object count, so a tag cannot be appended. The response could not end before the sync anyway. |
| Reserve spare entries for late tags | Their number is unbounded, and unused ones would be junk objects in every clone. |
| Use state that is at most T old, and delay the `ok` of a tag by T | At one listing per second and instance, T must be over a second. A promise would then rest on clocks. |
| Trust a listing that came over the same HTTP connection | A balancer sends different clients' requests over one connection. |
| Carry the slot in a redirect of `info/refs` | Git prints a warning for every command, and the slot would predate the listing. |

None of these was built. What was possible:

- The sync starts before the wants are looked up, so on a cold instance it overlaps the read of the pack.
- An SSH session has listed the refs itself, so it does not sync again: one round trip in place of two.

`packlog-bench wake`, p50 in R, seeds 1 to 3, alternating. A cold sync is one round trip here.

| Operation | Floor | Before | After |
|---|---|---|---|
| Depth-1 clone | 3: capabilities, listing, pack and tags | 4.30, 4.54, 4.22 | 3.45, 3.38, 3.56 |
| Full clone | 3: capabilities, listing, pack | 3.36, 3.34, 3.33 | 3.76, 3.27, 3.43 |
| Push | 4: advertisement, thin bases, upload, slot | 4.51, 4.44, 4.25 | 4.54, 4.57, 4.66 |

Each operation takes the number of round trips of its floor. The rest is CPU time, and that a round of parallel requests ends with
its slowest. The push's code did not change. Reading the pack during the listing would save the full clone one more, but nothing
tells a clone's listing from that of a poll that fetches nothing, or says that the fetch will reach the same instance. It was not built.

## Where the main job's CPU goes

`perf record` over all 200 instances of `burst-clones --seed 2`, 59 s of samples:

| Item | Seconds | |
|---|---:|---|
| Selecting objects, mostly for the 300 new commits | 13.8 | again on each instance |
| Reading 4.8 GB of packs from the store | 8.3 | 2.8 are page faults and 1.3 checksums |
| Go's scheduler and its monitor thread | 6.9 | 200 mostly idle processes wake threads all the time |
| Other store requests, and the log | 7.4 | |
| Writing 11 GB to sockets | 4.1 | |
| SHA-1 | 3.6 | the header holds the object count, so packs that differ share no prefix |
| Looking up the wants | 2.9 | twice for each; now once |
| Copying entries and framing them | 2.8 | |
| Planning | 2.1 | |

The profile is flat, and the output path is near its floor. A bare `net/http` server that sends 3.3 MB from memory, CPU ms per request,
three runs:

| Method | |
|---|---|
| Empty response | 0.56, 0.84, 0.65 |
| Chunked, through a buffer of 64 KiB | 1.96, 2.32, 1.76 |
| **of 256 KiB** | 2.01, 3.02, 2.42 |
| of 1 MiB | 2.12, 2.49, 2.24 |
| With `Content-Length`, 256 KiB | 2.48, 2.19, 2.32 |
| With `Content-Length`, one `writev` from the blocks | 2.09, 1.95, 2.00 |

I expected `writev` to halve the cost. It would save about 0.4 ms per depth-1 clone, 1% of the job, only without TLS and for a
pack of known length, so it was not built. Nor was prefaulting the buffers of store reads: first touching memory cost 0.87-1.03 ms
per MB, 0.76-0.91 with `MADV_POPULATE_WRITE`, and with huge pages 0.14, 0.22, 4.2 and 4.5.

The single lookup of the wants, the overlapped sync, the parallel encoding and the conditional yield were measured together on the
main job, seeds 1 to 3, alternating: server CPU 57.3, 56.7, 54.5 s before and 55.2, 56.6, 51.2 after; push p99 580, 612, 615 ms and
606, 605, 591. The ranges overlap.

Merges that also store the change lists of commits whose parents are in other packs were tried on the same seeds: server CPU 51.8, 52.1,
52.2 s without and 50.2, 48.5, 48.1 with them, and the same push p99. The merging instance must then read those packs, which was not
measured under sustained pushes.

## A warm depth-1 clone

The stretch target is 1/50 of the peer's CPU, about 5 ms. `packlog-bench clone --seed 1`, one run each on a shared machine:

| `--concurrency` | packlog, ms | Peer, ms | Ratio |
|---:|---:|---:|---:|
| **1, the default** | 7.2 | 270 | **1/38** |
| 8 | 5.7 | 245 | 1/43 |
| 32 | 3.4 | 216 | 1/63 |

So it is missed as defined. With one client, the process sleeps and wakes for each of four HTTP requests and two store requests.
Of 4,481 samples, 32% were in Go's scheduler and monitor thread, 19% in socket writes, 7% in copying the pack, 12% in the two syncs, 21% in
HTTP, the access log and authentication, and 8% in `uploadpack`'s other work. Removing the copy and all of the last item would leave 6.1 ms.
