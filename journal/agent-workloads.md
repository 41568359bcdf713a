# Workloads for late pushes, forks, duplicates and lockfiles

**Problem.** Every workload pushed small, unique changes from a recent `main`. A load test with other ordinary traffic found costs of up to 100,000 times the job, and no benchmark would have shown a fix or a regression.

The four workloads measure bytes, so they default to 1 or 8 instances. These figures precede any change for them. Each is one run with `--seed 1` on a busy machine, so times are omitted.

| Workload | The job needs | Measured |
|---|---|---|
| `late-push`, full clone | About 500 bytes | 16.8 MB sent; 20.3 MB written to the store |
| Blobless | The same | 18.6 MB sent, after 11.3 MB were downloaded; 20.7 MB written |
| Depth 1; sparse | The same | 3.3 MB sent; 3.2 MB sent, after 3.3 MB were downloaded. Under 0.1 MB written. |
| `forks` | The default branch | 17.3 MB written and 10.4 MB kept for each fork; 200 requests to collect a deleted one |
| `duplicates` | 11.2 MB once | 2.2 GB written, and 2.0 GB read |
| `lockfile` | 0.9 MB | 134 MB written, 100 of them as uploads; 121 MB read |

- **`late-push` runs stock git,** because git decides what to send from the advertisement. A model of that choice in the benchmark's client could hide the cliff, or a fix. A reverse proxy counts the bytes.
- Its repository has only `main`, and each pushed branch is deleted before the next clone pushes. Any other ref would be a common base.
- **`duplicates` and `lockfile` run until the store is quiet,** since pack merges and repacks write a fifth of their bytes.
- **`forks` checks each fork after the collections,** so that a design that pins less must still serve every fork.
