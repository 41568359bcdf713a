# Each speed change against its parent

## Problem

Between the tag `baseline` and `439b6ef`, many changes for speed were judged by one run on a loaded machine, and some together with
their neighbours. This entry measures them one by one. The total gain is in [baseline.md](baseline.md).

## Method

The commit and its parent ran alternately, three times each, with the same `packlog-bench` seeds 1, 2 and 3. Each commit used its own
harness, because later harnesses cannot drive older binaries. Runs are listed in order, the worse ones included. The verdict is **gain** or
**loss** if the two ranges do not overlap, and otherwise "within the range". Three runs cannot resolve a few percent.

## On an idle machine

32 cores of AMD EPYC and 200 instances, unless a row gives the count. No run failed an operation, except where noted.

| Commit | Change | Workload | Figure | Parent | Commit | Verdict |
|---|---|---|---|---|---|---|
| `d836987` | Validate against the ref's last uploads | `sustained`, 10 s | pushes/s | 578, 895, 886 | 1,159, 1,148, 1,128 | **gain** |
| | | | KB read per push | 545, 821, 869 | 304, 468, 303 | **gain** |
| | | | p99 ms | 3,300, 1,835, 2,017 | 1,433, 1,602, 1,977 | within the range |
| `d42dc1b` | Pace the combiner's slots | `sustained`, 10 s | pushes/s | 1,159, 1,148, 1,128 | 1,320, 1,362, 1,296 | **gain** |
| | | | GETs per push | 13.2, 13.3, 12.8 | 7.2, 6.9, 7.1 | **gain** |
| | | | p99 ms | 1,433, 1,602, 1,977 | 1,296, 1,287, 1,407 | **gain** |
| `6bad81d` | List a paced window in parallel, read only manifests | `sustained`, 10 s | pushes/s | 1,254, 1,408, 1,401 | 1,296, 1,463, 1,421 | within the range |
| | | | p99 ms | 1,290, 1,186, 1,087 | 1,301, 1,044, 1,053 | within the range |
| | | | peak resident MiB | 508, 549, 528 | 357, 368, 371 | **gain** |
| | | | LISTs | 387, 432, 413 | 773, 912, 912 | **loss** |
| `d434ce2` | Keep the cached base pack after a repack | `sustained`, 16 s | KB read per push | 301, 332, 302 | 220, 226, 227 | **gain** |
| | | | pushes/s | 1,373, 1,420, 1,468 | 1,458, 1,507, 1,487 | within the range |
| `f73300a` | Drop merge inputs and uploads from the cache | `sustained`, 16 s | mean resident MiB | 123, 128, 130 | 127, 126, 126 | within the range |
| | | | peak resident MiB | 431, 571, 621 | 383, 501, 480 | within the range |
| `d4b0a39` | Limit fetches per core, yield between writes | one saturated instance¹ | push p99 ms | 4,406, 2,961, 3,830 | 1,005, 1,227, 1,576 | **gain** |
| | | | depth-1 p99 ms | 5,287, 4,148, 4,964 | 1,153, 1,431, 1,772 | **gain** |
| | | | full clone p99 ms | 8,681, 7,635, 8,980 | 7,746, 8,083, 10,590 | within the range |
| `b8466a6` | Limit bulk reads of packs | `burst-clones`² | push p99 ms | 699, 736, 720 | 783, 732, 758 | within the range |
| | | | server CPU s | 57.9, 53.2, 55.3 | 58.0, 54.0, 53.3 | within the range |
| | | | blobless p99 ms | 871, 795, 802 | 833, 867, 893 | within the range |
| `12176da`, `b9450e9` | Share a sync in flight; submit before it ends³ | half of `burst-clones`⁴ | push p50 ms | 688, 451, 448 | 442, 445, 412 | **gain** |
| | | | push p99 ms | 1,179, 717, 695 | 817, 723, 720 | within the range |
| `7431ef8` | Hash a plan's pack once⁵ | half of `burst-clones`⁴ | server CPU s | 210, 157, 150 | 206, 192, 117 | within the range |

1. `GOMAXPROCS=1 packlog-bench burst-clones --instances 1 --clones 2400 --pushes 100 --spread 8s --burst-delay 1s`.
2. A repeat. In the first series, one start of the commit failed in the store probe (fixed by `af3dd80`), and push p99 was 737, 733, 695
   against 684, 679.
3. Measured together, against `d9a7b9e`: two of three starts of `12176da` failed in the same probe. The parent's first run overloaded the
   machine (R 84 ms). Without it the gain in the median is 3 to 39 ms.
4. `--clones 1000 --clone-window 5s --timeout 20s`.
5. At both commits `serve` merged only overdue groups (fixed by `4168faa`). Full clones took 13 to 14 s at p99, and five operations
   failed in the six runs: one at the parent, four at the commit. The next table isolates this change.

## On a loaded machine

Other work kept the load average at 60 to 180 on 32 cores, so these rows use CPU time, memory, counts and virtual time where they can.
`GOMAXPROCS=2`. The Go benchmark is `go test ./internal/repository/odb -run '^$' -bench Repository -benchtime 5x`; its counts and allocations repeat
from run to run. Virtual time is the table of [commit-policy.md](commit-policy.md), in which each run is itself a median of 9.

| Commit | Change | Workload | Figure | Parent | Commit | Verdict |
|---|---|---|---|---|---|---|
| `cb3ff0a` | No run containers, longer verbatim runs | Go benchmark⁶, `compacted/select` | ms | 29.6, 46.1, 31.9 | 3.9, 3.5, 3.4 | **gain** |
| | | `compacted/full` | ms | 71, 108, 70 | 25, 21, 23 | **gain** |
| | Do not read every upload with a thin base | `300-uploads/push` | cold requests | 305, 305, 305 | 6, 6, 6 | **gain** |
| `a909b78` | Tags and tips at the start of a pack | `compacted/blobless` | cold round trips | 3 | 2 | **gain** |
| `7431ef8` | Keep rows without copying | `compacted/blobless` | ms | 24.4, 25.6, 25.5 | 16.9, 16.6, 19.1 | **gain** |
| | | `compacted/full` | MB allocated | 2.8 | 0.4 | **gain** |
| | Hash a plan's pack once | `compacted/full`, then `full-repeated` | ms | 26.9, 25.0, 24.0 | 0.1, < 0.1, < 0.1 | **gain** |
| `e69efd0` | Snapshot blobs before trees | `compacted/blobless` | ms | 18.1, 16.0, 13.4 | 12.4, 10.0, 7.9 | **gain** |
| `a1989a6` | Skip equal tree entries | cold clone⁷ of git.git | server CPU s | 32.6, 29.1, 28.1 | 26.2, 24.0, 23.7 | **gain** |
| | | of redis | server CPU s | 1.05, 1.01, 1.19 | 1.02, 1.07, 1.01 | within the range |
| `02c6f1d` | Content cache evicts by recency | cold clone⁷ of git.git | server CPU s | 28.5, 27.0, 23.8 | 23.9, 22.0, 22.3 | within the range |
| | | of redis | server CPU s | 0.89, 1.01, 1.07 | 0.90, 0.97, 1.03 | within the range |
| `57edbb0` | Read an import's trees in delta order | cold clone⁷ of redis | server CPU s | 0.87, 1.01, 0.94 | 0.61, 0.72, 0.69 | **gain** |
| `c621418` | Page trees by path | all 50 pages of a recursive tree of 50,000 files | server CPU s | 1.70, 1.64, 1.72 | 0.26, 0.24, 0.27 | **gain** |
| `ede8424` | Stop reading ahead past the cache's size | the check after `sustained`⁸ | s | > 93, > 98, 14 | 19, 16, 17 | within the range |
| `f73300a` | Drop merge inputs and uploads from the cache | `sustained --instances 4 --agents 300 --rates 250 --duration 24s` | mean resident MiB | 342, 368, 392 | 291, 256, 284 | **gain** |
| `cc37c15` | Return memory when caches expire | 150 to 210 s after a push and a clone of redis⁹ | resident MiB | 39.6, 40.0, 39.5 | 39.6, 40.1, 39.7 | within the range |
| `b0806e0` | The load generator's read buffer | `burst-clones --instances 2 --clones 500 --pushes 50` | generator CPU s | 4.8, 5.8, 5.3 | 4.3, 4.7, 4.6 | **gain** |
| `05cb841` | Upload once the listing names the head | virtual time, 300 in 2 s | p50 R | 8.1, 8.3, 8.1 | 7.2, 7.3, 7.1 | **gain** |
| | | | p99 R | 10.5, 10.9, 10.6 | 10.6, 10.3, 10.2 | within the range |
| | | 10 per s | p99 R | 10.7, 10.5, 10.6 | 9.3, 9.3, 9.5 | **gain** |
| `a837476` | Pace listings by the arrival rate | virtual time, 10 per s | $ per million | 46.8, 46.1, 45.7 | 37.5, 38.4, 38.1 | **gain** |
| | | | p99 R | 9.4, 9.2, 9.4 | 9.7, 9.8, 9.7 | **loss** |
| `9e20583` | Combine only when others wait | virtual time, 2 per s | $ per million | 47.9, 47.4, 47.9 | 38.2, 36.2, 34.8 | **gain** |

6. The parent has no such benchmark, so the commit's benchmark and fixture files were copied into it.
7. `git clone --bare --filter=blob:none` of all branches, just pushed, from a restarted `packlog dev --instances 1 --store-latency 0` with
   `PACKLOG_COMPACTION=false`.
8. `sustained --instances 2 --agents 300 --rates 350 --duration 40s`, seeds 5 to 7, with 8 MiB of memory cache and no disk cache. It is the
   wall time from "verifying" to the exit; a run was stopped after 150 s in all.
9. The six runs started alternately, 15 s apart, and overlapped.

## Later changes to the commit path

200 instances at raised priority, on a machine that was 16 to 89% busy, with a new seed for each run. No run failed an operation.

| Commit | Change | Workload | Figure | Parent | Commit | Verdict |
|---|---|---|---|---|---|---|
| `8d602e8` | [The latest checkpoint](checkpoints.md) | `burst-clones` | push p99 ms | 690, 663, 676 | 609, 656, 631 | **gain** |
| | | | depth-1 p99 ms | 467, 463, 430 | 438, 451, 459 | within the range |
| | | `wake` | depth-1 p50 ms | 310, 299, 294 | 255, 256, 245 | **gain** |
| | | | full clone p50 ms | 241, 243, 243 | 192, 193, 216 | **gain** |
| | | | push p50 ms | 320, 301, 299 | 262, 244, 262 | **gain** |
| `800960b` | [Followers, windows and early listings](commit-policy.md) | `burst-clones` | push p99 ms | 585, 587, 588 | 519, 544, 544 | **gain** |
| | | | server CPU s | 54.6, 56.1, 54.2 | 57.7, 56.9, 58.3 | **loss** |
| | | `burst` in 2 s | p99 ms | 552, 544, 556 | 455, 455, 462 | **gain** |
| | | | $ per million | 24.0, 23.1, 23.3 | 25.8, 24.3, 24.9 | **loss** |

The parts of `800960b`, and `92cc932`, which takes back some of its requests, are measured one by one in virtual time in that entry. The other
changes after `439b6ef` have their runs in [sustained.md](sustained.md), [long-histories.md](long-histories.md), [cold-reads.md](cold-reads.md),
[fetch-encoding.md](fetch-encoding.md), [clone-results.md](clone-results.md), [server-runtime.md](server-runtime.md) and [cache-limits.md](cache-limits.md).

## Measured elsewhere

| Commit | Change | Evidence | Entry |
|---|---|---|---|
| `c19928a` | Inflate loop and checksum | two series of 5 alternating runs; each step is within the noise | [pack-indexing.md](pack-indexing.md) |
| `f4c716c` | Cache plans in place of packs | three alternating runs | [clone-results.md](clone-results.md) |
| `be7a8d7`, `4168faa`, `b611d3c` | Which instance merges | three alternating runs; no gain in latency or throughput | [compaction-policy.md](compaction-policy.md) |
| `dc237d9` | Manifest in the key, off by default | three alternating runs | [manifest-in-key.md](manifest-in-key.md) |
| `d9a7b9e`, `9a5fcd4`, `6c76ede` | Listing beside a direct write, head age, three ranks | 60 to 80 runs in virtual time | [commit-policy.md](commit-policy.md) |
| `24bfe83` | No lookup of parents beside thin bases | 7 alternating runs; the lookup gained nothing and was removed | [push-validation.md](push-validation.md) |
| `a1989a6`, `02c6f1d` | Wait for blocks in flight; membership without other rows | round trips | [cold-reads.md](cold-reads.md) |
| `7b7bdf0` | Keep the checkpoint before a deletion | exact requests and round trips | [rename-and-fork.md](rename-and-fork.md) |
| `f4c716c`, `855ec08`, `2fc6195`, `4b205ec`, `a80be25`, `5662f05` | Smaller fetches | exact bytes or objects | [fetch-deltas.md](fetch-deltas.md) |

## Without a measurement of their own

| Commit | Change | What exists |
|---|---|---|
| `17ad967` | Keep a slot's small packs out of a full repack | It swaps two calls. The harness does not report live packs, which is its figure. |
| `ffcea8f` | A queue for small repacks | Nothing. It needs many small repositories that settle beside one large import. |
| `a23ea7b` | `verify` reads pinned packs 16 at a time | One run of the parent: four minutes for 4,000 packs. |
| `b27ec1d` | Do not hedge the start-up probe | One count on an overloaded machine, in [store-hedging.md](store-hedging.md). |
| `5ce2aee`, `3c62768`, `44f27cd` | Timeouts and read-ahead on a congested link; `gc` concurrency | One run each on separate machines, in [congested-store.md](congested-store.md) and [fleet-scale.md](fleet-scale.md). The throttle's own gain is unknown. |
| `fe54226`, `e5aa387` | Smaller shallow clones and fetches of tagged trees | Sizes before the change, in [differential-testing.md](differential-testing.md), and limits in those tests. |

## What showed no gain, and what the single runs got wrong

- **`b8466a6` gains nothing in the main job.** The fall from 562 to 67 s of CPU in [cold-reads.md](cold-reads.md) is not its own: its parent
  already needs only 53 to 58 s. The likely cause is `4168faa`, before which the uploads that a clone had to read were not merged.
  The limit is a guard for many unmerged uploads, and that case was not measured against the parent.
- **`d836987` did gain throughput**, 30% at the median. The single run in [sustained.md](sustained.md) had shown a loss.
- **`6bad81d` does not measurably raise throughput.** It won each pair, by 1 to 4%, and doubles the LISTs. Its clear gain is the peak memory.
- **`cc37c15` made no difference** after one push and one clone: the parent returned its memory at the same time. The single run in
  [server-runtime.md](server-runtime.md), after ten clones, had shown it two minutes later.
- **`ede8424` removes a worst case, not a typical cost.** Two of the parent's three checks did not finish, and all of the commit's did. The
  parent's third run was the fastest of the six.
- **`f73300a` needs more pushes per instance** than 16 s on 200 instances give. On 4 instances it saves 23% of the mean resident size.
- **`02c6f1d`'s content cache** won each pair on git.git, by 7 to 18%, but the ranges touch.
- **`a837476` trades latency for cost** at 10 pushes a second: 0.3 R at p99 for $8 per million.
