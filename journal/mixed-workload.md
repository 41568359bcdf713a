# All traffic at once

**Problem.** Each workload had one kind of traffic, and kept a record of every push, so none could run a fleet's traffic for an hour.

**Decision.** [`packlog-bench mixed`](../docs/benchmarks.md#the-mixed-workload) checks with bounded memory, and its generators do not communicate.

| Check | Chosen | Rejected |
|---|---|---|
| A million branches | A sum of hashes per agent, compared with a listing of its prefix | A record per push: gigabytes in an hour |
| A `main` that the server merges | One blobless fetch per new value, applied to trees that share their nodes | Predicting it: the order of concurrent merges is unknown |
| 3 million events a second | The first stream decodes an event, and the others compare its checksum | Decoding JSON in every stream |
| Percentiles | Histograms with three significant digits | Samples: 0.8 GB in an hour |

## Measured

`74fe06f4`, `mixed --scale 0.2 --repositories 25000 --duration 36s`, three runs each on a quiet machine with 32 cores, which were 65-76% busy. No operation failed.
No longer run was made on a quiet machine, so drift is not measured.

| p99 in ms | Random routing | Target | `--affinity` | Target |
|---|---:|---:|---:|---:|
| Push, busiest repository | 771-869 | 700 | 688-742 | 500 |
| Push, ranks 1-10 | 768-817 | 700 | 537-576 | 500 |
| Push, ranks 11-1,000 | 797-858 | 700 | 491-541 | 500 |
| Push, other ranks | 589-638 | 700 | 477-508 | 500 |
| Push, new repository | 445-522 | 700 | 409-424 | 500 |
| From push to fetch | 1,520-1,590 | 1,500 | 1,200-1,570 | 1,500 |
| Store requests per push, all traffic included | 30 | | 13 | |

With `--scale 0.03 --instances 9 --small-pushes --affinity` and all seven failures, one run on a shared machine lost nothing. Push p99 stayed below 0.7 s after kills and in the rolling restart,
below 1 s during the backup and the purge, and below 1.4 s with paused or cut-off instances. It was 4.9 s in the brown-out, before hedges were refunded. Fetches wait for a paused instance, since HAProxy never aborts them.

## Found only in combination

| Combination | Symptom | Cause and change |
|---|---|---|
| Sparse checkouts and thin pushes | A lazy fetch waited 0.7 s on average and up to 2.4 s, without a store request | A fetch whose wants lie in 16 small packs waits for their merge, and each new upload has copies of `main`'s blobs as delta bases. A filtered fetch that wants no branch no longer waits. The wrong first guess was the pacing of bulk clones, which starts at 512 wants; it is exempt from that too. |
| Ref-limited tokens and a million branches | 28% of the server's CPU time | Each advertisement ranked all refs that had changed since the last ref table. A state now inherits the ranking, and adds only the later changes. |
| A brown-out and hedging | Hedging stopped | [Winning hedges are refunded](store-hedging.md#a-brown-out). |
| Event streams and affinity | All streams of a repository used one instance | [They have their own count](affinity.md). |
