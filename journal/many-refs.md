# A million branches: detached ref tables, narrowed advertisements and wants

## Problem

Agents leave their branches behind. With 100,000 of them the main job's push p99 was 2.6-10 s. Four costs grew with the ref count:

- Every push first downloaded all refs: 3.2 MB compressed, and 0.7 s of git's CPU.
- Every cold instance read and decoded a checkpoint of 59 bytes per ref, into 160 bytes per ref.
- Two states of a million refs exceeded the state cache, and evicted each other on every request.
- A clone sends one `want` per branch, and each was sorted, put in a set and looked up again.

## Checkpoints

| Option | Outcome |
|---|---|
| A denser encoding, still read whole | 39 bytes per ref, but 39 MB for each cold instance at a million. Kept for up to 16,384 refs, where a second round trip costs more than the bytes. |
| Index and blocks in one object, whose first 256 KB are read | A busy repository's metadata alone can exceed any guess, which would cost ordinary repositories a round trip. `latest` would copy all blocks. Not built. |
| Deltas in blocks too | A delta is deleted 16 slots later, under its readers. Deltas are capped at 8,192 refs instead, so a million refs cost 5 KB of table writes per changed ref. |
| **Blocks under a key of their own, the index in the checkpoint** | One more round trip for the first read of a block, only above 16,384 refs |

A state is the blocks, shared and searched in their stored form, under one persistent map of changes per block. Applying a
creation or an update reads no block, because the update's old value tells whether the ref existed. The default branch is kept among the changes.

### How code learns which blocks it needs

| Option | Outcome |
|---|---|
| Lookups take a context and load | Puts I/O into the state machine, and under the reader's mutex |
| Each operation declares its name ranges | A second copy of every rule: name conflicts, the choice of the default branch, preconditions. Two rules that read refs were added while I worked on this. |
| **A dry run records its misses, and repeats after they have loaded** | Rules stay as they are, and all misses of a batch share a round trip. |

Other packages reach refs only through a view. A miss outside a dry run panics, so "not loaded" cannot read as "absent". Odd
seeds of the simulation detach every table.

**A table can vanish under a state.** I first meant to move the state's changes onto the newer table. That fails for a state older than
that table, and counts inherited request IDs twice. The reader instead loads its slot again from whatever checkpoint exists, and applies the records
that arrived meanwhile. Writers keep one replaced table, so this is rare.

A push is not checked against unloaded refs before its upload, because the log decides it anyway. Its blocks load beside the upload.

## Advertisements

`.have` lines must cover the branch that an agent started from, without reading all branches. All distinct tips would be as large as
the listing. The changes that an instance happens to hold are empty after each full checkpoint. So the writer of a table stores the 64 newest
branches and the 64 with the simplest names, and a reader ranks those together with its changes. Protected refs are read by range.

With 5,000 agents whose tokens have no patterns, every slot changes every run, and encoding advertisements was 13% of all CPU time. Half of that
was merging the changes with their blocks, by one binary search each. A linear merge, and one search instead of two for each update, took
`BenchmarkBusyRefs` from 3.0-4.7 ms to 1.4-1.7 ms. The other half is compression, which stays: without it the responses are nearly three times as large.

## Wants

CPU per warm clone with 101,000 wants, from profiles on a busy machine:

| Step | Before, ms | After, ms | Change |
|---|---:|---:|---|
| Lookups | 78 | | Only the wants that the last clone lacked. A digest of the whole list would miss in a burst, in which every clone differs. |
| A set against duplicates | 39 | | The list is already sorted. |
| Sorting | 35 | | Distribution by the first 16 bits |
| Those three together | 152 | 10 | |
| Inflating and parsing the request | 81 | 81 | None: it is now two thirds of a clone. |

## Results

On a machine with other work, so CPU times and bytes say more than latencies.

| Case | Before | After |
|---|---|---|
| Decoding and applying a checkpoint of 1,000 refs (`BenchmarkLoadCheckpoint`) | 0.66 ms, 2,040 allocations, 45 KB stored | 0.20 ms, 73, 30 KB |
| 20 clones with 101,000 wants each on one instance, among 100 pushes | p50 262 ms, 5.7 s of CPU | 130 ms, 2.5 s |

At a million branches, with stock git and 55 ms per store request:

| Case | Result |
|---|---|
| A push to a cold instance with a ref-limited token | 0.5 s. It reads 0.6 MB, or 10 MB if it builds on an earlier push. |
| A push with any other token | 6-7 s, nearly all git's CPU time for 31 MB of refs. To a local repository it takes 29-31 s. |
| A depth-1 clone from a cold instance | 8.5 s, against 7.3 s from a local repository. Git asks for every branch, which costs the server 40 MB of reads and 1.3 s of CPU. |
| Alternate requests for one ref of two such repositories | 0.07 s each. Both states together take 0.6 MB. |

`burst-clones --branches 100000 --clones 500 --ref-limited-tokens`, one run each on an otherwise idle machine with 32 cores:

| Instances | Push p50, p99 | Depth 1 p50, p99 | CPU seconds: servers, generator | Read from packs, from ref tables |
|---:|---|---|---|---|
| 200 | 407, 648 ms | 8.1, 14.3 s | 384, 249 | 32 GB, 0.7 GB |
| 25 | 455, 1,106 ms | 7.8, 15.0 s | 128, 401 | 9 GB, 0.1 GB |

**The depth-1 clones did not improve.** Each generated branch has its own commits, so the repository has 1.76 million objects and 297 MB,
and the 150 full and blobless clones saturate the machine: the run needs 700 CPU seconds, and its 10 s window has 320. The refs are a small
part of the servers' share: encoding and compressing 100,000 takes about 75 ms, once per instance. [Large clones now yield](large-clone-pacing.md#the-machines-cores) to the others.

## Faults found

- A read whose table had vanished moved to the newest state, also past a deletion, and listed no refs for a repository that
  it had just seen exist. The simulation found it. Such a read now stays at its slot.
- A fork copies the state right after its pin, which may be inside a slot. Loading that state again by its slot number gave the fork a
  wrong pin ID, and collection then deleted its packs. The simulation found this too. A state is now loaded again up to its operation.
- The check for lost slots read the newest slot whole. After a fork that slot holds every ref: 59 MB on each instance. It now reads 128 bytes.
- `packlog repo fork` could exit before its background checkpoint, which would leave all readers to load that slot. It now waits for a large table.

## Bursts beside many branches

`packlog-bench new-branches` on 200 cold instances. Two runs on a quiet machine; in a third the host withheld its cores, and every row took 0.8-1.6 s.

| Idle branches | Token | Push p99 | Server CPU | Load generator's CPU |
|---:|---|---|---:|---:|
| 0 | ref-limited | 391, 372 ms | 6 s | 0.7 s |
| 50,000 | ref-limited | 471, 515 ms | 7 s | 0.7 s |
| 50,000 | unrestricted | 579, 591 ms | 20 s | 9 s |
| 1,000,000; one run on 50 instances of a 90% busy machine | ref-limited | 822 ms | 16 s | 1 s |

The target is 1.2 times the first row. A cold instance learns the ref table's key from the state, so its blocks cost one more round. An instance that has any state now loads them during its sync,
which the last row preceded. With an unrestricted token, each cold instance also encodes all refs, and each client parses them.
