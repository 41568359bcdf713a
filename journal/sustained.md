# Sustained load: 1,000 agents on one repository

## Problem

`packlog-bench sustained` ran at 590-910 pushes a second, for an aim of 1,200 with a p99 of 1 s. The 200 instances, the store,
the proxy and the generator share 32 cores, and CPU was the limit. The proxy's trace showed 17 GETs and 800 KB read per push:
more than half of the GETs were slot probes, and most of the bytes were merged packs.

## Roofline

| Per push | Floor | Before | After |
|---|---:|---:|---:|
| PUT | 1 | 1.2 | 1.1 |
| GET of the manifest, of the upload for its merge, and of thin bases | about 4.5 | 6.9 | 4.9 |
| GET of slots, found or not | 1 for freshness, plus 200 per slot | 9.0 | 2.4 |
| KB read | about 200, mostly the record on 200 instances | 800 | 240 |
| CPU ms: instances / store / proxy / generator | | 17.1 / 8.0 / 3.4 / 1.6 | 10.0 / 3.8 / 1.8 / 1.6 |

At 17 ms a push, 32 cores allow about 1,850 pushes a second. [Later changes](#from-1461-to-1950-pushes-a-second) lowered that to 14 ms.

## Changes

Single runs of 16-56 s on a machine shared with builds, which left about 21 cores. Bytes and requests are reliable there; rates are not.
Each row includes those above.

| Change | Its own gain | Pushes/s | p99 ms |
|---|---|---:|---:|
| None | | 685 | 2,993 |
| Read bases from the ref's last uploads; search optimized packs first | 800 to 500 KB per push | 599 | 3,520 |
| Pace slots at 2.5 R; followers read each slot once; short listings | 8.7 to 2.1 slot GETs and 60 to 4 KB of listing per push | 1,193 | 1,352 |
| List in parallel by expiry; read 2 KiB per manifest; pace at 2 R | upload to manifest read, median: 166 to 109 ms | 1,343 | 1,270 |
| Keep using the cached base pack after a repack | 1,300-1,900 MB to 20 MB read after each repack | 1,282 | 1,258 |
| Discard uploads and merge inputs from the cache after use | mean resident size after 56 s: 187 to 151 MiB; largest 1,207 to 850 | 1,187 | 1,283 |

On an otherwise idle machine, runs of 24 s:

| Code | Pushes/s | p99 ms |
|---|---|---|
| Before | 594, 913, 820 | 5,262, 2,153, 2,540 |
| After the second change | 1,415, 1,258, 1,449, 988 | 1,070, 1,256, 1,036, 1,666 |
| After the fourth | 1,419 | 1,057 |

Pacing starts at 400 uploads with an open window, so a burst of 300 is not paced: in virtual time its p99 stayed at 10.1 R.

**Why a replaced pack may prove that an object exists.** A replacement keeps every object, and pruning and deletion raise the
validation floor. A pack that was live and uncondemned at or after the floor therefore holds only live objects.

## What failed

- **A single run suggested that the first change gained no throughput.** Alternating runs later showed 30%: see [change-gains.md](change-gains.md).
- **Short runs hid a memory problem.** The first 5-minute run exhausted the machine's 125 GB after 245 s and 270,000 pushes,
  with no failure until then. Each instance was inside its 512 MiB cache limit, but 200 of them held about 77 GB, and the
  store and the disk caches 48 GB of tmpfs. The last change followed from that; the 5-minute run was not repeated for this entry.
- **One listing of the newest four bases** was meant to fit a page. It took two, in sequence, with the newest uploads last.

## Considered and not built

- **`no-thin` on a busy repository.** Whole trees refer to the pusher's earlier objects, so the same packs would be read.
- **Filters for merged packs.** They find the pack, but an object then costs three dependent reads instead of one.

## The steady rate

`packlog-bench steady` costs $42 per million pushes, and its p99 is 14.6-14.7 R, for an aim of 14 R. None of the changes above applies:
at 10 pushes a second an instance is hundreds of slots behind and skips them by a checkpoint, so it knows no recent uploads. The
slowest pushes wait for four rounds before their upload: the listing, the checkpoint, the merged packs' indexes, and the entries.
Reading merged packs of up to 2 MiB whole would save the last round for several MB per push; it was not tried.

## The first five-minute run

Commit 4d4fb56, at raised priority on a machine that was 82% busy, with 82 MiB each of memory and disk cache per instance: 440,673
pushes and none failed, 1,461 a second, p50 661 ms and p99 1,094 ms at R = 76 ms. The p99 of the ten windows lay between 933 and
1,339 ms, and the last was 1.10 times the second. Instances held 175 MiB on average, and the one that repacked 1,305 MiB.

The check after the run did not finish. Its ref listing was right, but its fetch of about a dozen branches with 440 commits each was
stopped after 3 minutes, in the comparison of trees. Most of the 5 million objects were in merged packs without a commit graph. The
cache size decides it: after 22,000 pushes (`sustained --instances 8 --agents 300 --duration 40s`, no disk cache), the same fetch took
2.4 s with 512 MiB of memory cache, and was stopped after 83 s with 16 MiB. Presumably each batch evicts its own index blocks and falls
back to one read at a time.

Part of that is read-ahead, which goes on evicting needed blocks. A request now stops reading ahead once it has loaded more that way
than the cache holds. With 16 MiB and `--rates 400 --seed 5`, one run each side by side, the fetch fell from 27.3 to 10.9 s, and full
clones of the `large` shape were unchanged (0.86 and 0.88 s). The five-minute run was not repeated. That rule has since been
replaced, and the causes fixed: see [long-histories.md](long-histories.md).

## From 1,461 to 1,950 pushes a second

### Roofline

The loop is closed, so the mean latency is 1,000 divided by the rate. Two limits apply.

- **Round trips.** Advertisement 1.15, bases 1.4, upload and listing 1.5, manifest 1, wait for the slot 1, its write and read 1.6: about 7.7 R,
  or 2,350 pushes a second at 55 ms. 3,000 would need 6 R, or more agents.
- **CPU.** A store request costs about 1 ms over the instance, the proxy and the store, and a push needs at least 7.6: the upload, its manifest, its
  merge, 2.5 bases, a probe and 1.1 slots. Whatever an instance does per decision counts 200 times.

The last run below has 8.6 R and 14.2 ms (instances 8.8, store 2.5, generator 1.5, proxy 1.4) on a machine that is 85% busy, so it is near both.

### Changes

| Change | Measure | Before | After |
|---|---|---|---|
| [A fixed layout for pushes in slots](record-encoding.md) | bytes per push | 475 | 287 |
| | µs to decode a slot | 633, 458, 606 | 307, 372, 325 |
| Open the live packs only after a miss; index recent pushes by slot | instance CPU, ms per push | 8.26, 8.19, 8.43 | 7.99, 8.12, 8.09 |
| A directory for each expiry of uploads | p90 of a listing, ms | 159, 226, 264 | 110, 111, 129 |
| | median from upload to manifest read, ms | 90, 97, 99 | 72, 74, 82 |
| [Cheaper reads in the embedded store](development-cluster.md) | store CPU, ms per push | 3.16, 2.98, 3.41 | 2.31, 2.22, 2.46 |
| [An even delay under throttling](prefix-throttling.md) | p99 with `--throttle`, ms | 1,838, 2,656, 2,784 | 1,498, 1,461, 1,838 |

The last three were measured by removing each from the later code, in alternating runs. Instance CPU comes from three runs in which the
executables to compare served together, 40 instances each: it is 200 times the median instance's. That removes the noise of a shared machine.

The directory was found in the proxy's trace: listings stalled together for 300-400 ms while GETs did not. The file-backed store read and
sorted the 3,200 uploads of 16 expiries for each. S3 has no directories, so it gains nothing there.

### The drift was the generator's

An agent's edit inserted half a line more than it deleted. Its files grew from 2.2 KB after 10 pushes to 3.4 KB after 100 and 9.6 KB after 600, while
the workload is defined with files of about 2 KiB. An edit now keeps a file within the larger of its size and 2 KiB. **That makes long runs lighter**,
so here are both, on a 32-core machine of their own, one run each. No push failed, and the final check passed in both.

| `packlog-bench sustained` | Growing files (15e4fbc) | Constant files (558b32b) |
|---|---:|---:|
| Pushes | 478,662 | 586,299 |
| Per second | 1,591 | 1,950 |
| p50, p99, maximum, ms | 616, 923, 1,440 | 514, 686, 1,019 |
| R, ms | 67 | 60 |
| p99 of the ten windows, ms | 845-1,035 | 651-723 |
| Last window over the second: p50, p99 | 1.11, 1.20 | 0.99, 0.95 |
| Live packs: median, last | 2,326, 2,004 | 1,795, 1,434 |
| KB read and written per push | 308, 116 | 199, 64 |
| CPU ms per push | 17.8 | 14.2 |
| The final fetch of about 50,000 objects, s | 48 | 31 |

An earlier run with growing files reached only 1,411 a second, with a p99 of 1,543 ms. Its virtual machine waited 1,425 s for the host's cores,
against 55 and 7 s above. In its three windows with almost no such wait, the p99 was 815-881 ms. Check the steal time before trusting a run.

### Tried and rejected

- **The combiner merges each paced slot itself**, from the uploads that it has read whole, and passes the merge on by a flag in the slot when it is 8 MiB behind.
  That should save one GET per push, and saved 0.4: 6.5 against 6.9. Alternating runs of 24 s gave 1,935, 1,920 and 1,719 pushes a second against 1,223
  (short of host CPU), 2,001 and 1,910. The merge competes with the commit path for the combiner's two threads.
- **[Uncompressed ref chunks](ref-advertisement.md)** saved 0.35 ms per push, and nearly doubled the bytes to the client.
- **[Our own signer and HTTP transport](s3-client.md)** saved 7-8% of the instances' CPU time together. The target does not need them.

### What remains

In the instances' profile after a minute of load, merges take 12%, the advertisement 8%, applying slots 6% and decoding them 4%. The rest is flat.
Merges write each push about twice more. With S3's prefix rates enforced, the run is [limited by reads](prefix-throttling.md).

`burst-clones` did not suffer. On a shared machine its push p99 was 1,157 (at R = 80 ms), 567, 588 and 607 ms, against 699 and 651 at 439b6ef, and
593 and 612 without the directory per expiry. These runs include other changes to clones and commits.

## Pacing sustained itself

Pacing started at 400 uploads in the last 16 slots. Paced slots are twice as far apart, so after one peak half that rate kept the count above 400.
At 400 pushes a second, 1 of 16 seeds of `commitload` had such a peak, and a p99 of 6.7 R from the upload against 5.0-5.2 R.
The threshold now grows with the share of paced slots in the window. That seed takes 5.5 R.
