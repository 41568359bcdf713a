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

At 17 ms a push, 32 cores allow about 1,850 pushes a second. 3,000 is out of reach on one machine.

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

- **The first change alone gained no throughput.** It removed the reads of merged packs, but slot probes and takeover listings
  used the freed CPU.
- **Short runs hid a memory problem.** The first 5-minute run exhausted the machine's 125 GB after 245 s and 270,000 pushes,
  with no failure until then. Each instance was inside its 512 MiB cache limit, but 200 of them held about 77 GB, and the
  store and the disk caches 48 GB of tmpfs. The last change followed from that; the 5-minute run was not repeated for this entry.
- **One listing of the newest four bases** was meant to fit a page. It took two, in sequence, with the newest uploads last.

## Considered and not built

- **`no-thin` on a busy repository.** Whole trees refer to the pusher's earlier objects, so the same packs would be read.
- **Filters for merged packs.** They find the pack, but an object then costs three dependent reads instead of one.
- **A hand-written record decoder** (8% of the instances' CPU) would repeat the format in a second place. Applying records and
  compressing the advertisement take 7% each, and merges 8%.

## The steady rate

`packlog-bench steady` costs $42 per million pushes, and its p99 is 14.6-14.7 R, for an aim of 14 R. None of the changes above applies:
at 10 pushes a second an instance is hundreds of slots behind and skips them by a checkpoint, so it knows no recent uploads. The
slowest pushes wait for four rounds before their upload: the listing, the checkpoint, the merged packs' indexes, and the entries.
Reading merged packs of up to 2 MiB whole would save the last round for several MB per push; it was not tried.

## The five-minute run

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
