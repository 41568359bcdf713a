# The load generator

All figures come from a shared 32-core virtual machine that other programs kept 70-95% busy. CPU times there vary by a
factor of two from one minute to the next, so compared variants ran at the same time.

## Problem

The main job is 300 pushes and 2,000 clones in 10 s, on the machine that also runs 200 instances and the store. Every
CPU second of the generator is taken from the server, and a generator that checks too little measures a wrong server.

Stock git cannot supply the volume: `burst --stock-git` used 59 ms of client CPU per push on a repository with 1,050
refs, so the burst alone needs 9 cores. The protocol-level client used 1.0 to 1.8 ms per push in `burst`, and 2.7 ms in
`sustained`, where it also creates the commits.

## Roofline

The clones of the main job are 1,400 x 3.3 MB + 400 x 6.1 MB + 200 x 19.8 MB = 11 GB. Verifying each pack's checksum
needs one SHA-1 pass, which ran at about 1.4 GB/s with the SHA instructions: 8 CPU seconds, or 4 ms per clone. The
kernel's copy from the socket is the other unavoidable cost.

| Profile of 3,392 clones of the mix | CPU ms per clone |
|---|---:|
| SHA-1 | 4.0 |
| `read` system calls | 3.1 |
| checking 1,050 refs | 0.4 |
| the rest, garbage collection included | 2.3 |

| Change | Generator CPU, two runs each | Kept |
|---|---|---|
| 16 KiB read buffer | 10.9, 10.9 ms per clone | |
| 256 KiB pooled read buffer | 9.7, 9.8 | yes |
| 128 KiB buffer in each connection instead | 9.9, 9.3 | no: the same gain, but thousands of idle connections would hold it |
| parse the whole push advertisement (1,150 refs) | 1.85, 3.36 ms per push | |
| stop parsing once the pushed refs are found | 1.75, 3.27 | yes; it is still downloaded whole |

I expected more from the last change, because parsing the advertisement was a quarter of the generator's time in a
profile with 2,050 refs. It saves nothing for a branch's first push, which must read to the end to learn that the branch
is absent.

SHA-1 was then a third of the generator's time in the main job, and most packs repeat. The client now remembers the SHA-1 state that
follows each state and segment of 128 KiB, and recognizes a segment by its XXH64. Every byte is still read and every trailer compared;
damage goes unnoticed only if it keeps the 64-bit digest. Generator CPU in `burst-clones`, seeds 1 to 3, alternating: 18.8, 19.3, 18.9 s
before and 13.9, 13.5, 12.4 after. An earlier estimate of 3 s had assumed that only depth-1 packs repeat.

## Checking without distorting the timing

Indexing 2,000 packs would take far more CPU than serving them. The generator knows the object count of every commit that
it creates, and each new object is unique, so the exact count of any clone follows from the refs that the clone listed.
During the run a clone therefore costs only its checksum, its count, and a comparison of its refs with the times at which
pushes were acknowledged. Two packs of each kind stay in memory, and stock git indexes and walks them after the run. The
tests corrupt answers and drop a push to show that each check can fail.

## The repository

A generated repository is new for each seed and needs no download. Building it with `git fast-import` and `git repack`
was not tried; the generator writes the final pack itself, because it knows each object's previous version and so needs
no delta search. It takes 1.7 s for 100,000 objects and 7 s for 400,000, and runs while the cluster starts. With
`git gc`'s layout (newest version whole, chains of at most 50), the default shape has 1,500 files, 12.7 MB checked out, a
3.3 MB depth-1 pack and a 19.8 MB full pack. A push is about 16 objects and 2.3 KB.

Set-up of the main job took 10.7 s: 3.2 s to generate and to start 200 instances, 5.8 s to import and settle, and 1.7 s to
restart. It runs with the store's latency switched off.

## R flatters an overloaded run

The targets are stated in R, the mean store round trip of the same run. The first run of the main job saturated the
machine: push p99 was 17.5 s, but R had grown from 55 ms to 1,413 ms, so the table showed 12.4 R, inside the target of
18 R. I had not foreseen that. The report now gives the injected latency and the machine's load beside R, and the table
warns when R exceeds the injected latency by 20%. A figure in R counts only without that warning.

## Pushes on a failed instance

In `burst-faults`, 30 of 300 pushes were in flight on a paused instance and waited for the pause (p50 3.0 s), while the
others had a p99 of 1.1 s. One p99 over both would report only the pause's length, which the benchmark chooses, so they
are separate rows. A push whose instance was killed is repeated and stays in the main row, timed from its first attempt.
At first the repeat picked among all instances again, and the workload's test, with one instance in three killed, failed.
It now avoids killed instances after the first, as a balancer does.

## Large repositories

With 100,000 branches and 297 MB, the generator used 249 s of CPU time in a run of 10 s, and [its clones queued in it](large-clone-pacing.md#the-machines-cores).

| Change | Generator CPU |
|---|---:|
| Sampled packs go to files. Each had cleared a buffer as large as the repository, and a full clone then doubled it: 3 GB of new memory. Also, refs and wants need no allocation each, and a listing is compared in order, not through a map. | 76-137 s |
| A listing whose bytes equal the last one's is not inflated and parsed again. Each is still downloaded, and each of its refs checked. | 46-69 s |

The second row also had a less busy machine. Against 0.1.0, which saturates it, the same generator uses 103-126 s.
