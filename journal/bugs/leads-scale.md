# Leads on sustained load and slow requests

## Drift at 2,500 pushes a second

The rise of live packs and p99 at the end of [two runs on separate machines](../separate-machines.md#the-final-runs-of-020) has [a probable cause](../mixed-workload.md#drift-at-high-push-rates), found later near the limit of the CPU.
Two earlier experiments, which did not reach that limit, looked for growth in packlog itself.

- **Real processes.** `packlog-bench sustained --shape small --instances 8 --agents 300 --rates 150 --duration 10m --windows 20` on 4 shared cores, with
  `--maintenance-memory 64MiB`, so that merges reach their object limit as at full size. None of 90,000 pushes failed. Live packs were typically 137, at most 179, and 153 at the end. The
  last window's p99 was 1.03 times the second's.
- **A model** ran the real merge planner and choice of queue for 30 minutes of slots at 2,500 pushes a second. It assumes 1.2 s per merge plus its bytes at a fixed speed, and has no store, network or CPU limit.
  It is not in the source tree.

| Instances | Push, merge speed | Peak of live packs per 30 s, first 5 minutes | Per 5 minutes, afterwards |
|---:|---|---|---|
| 200 | 20 KiB, 40 MB/s | 4,681-5,320 | 5,122-5,308 |
| 200 | 20 KiB, 10 MB/s | 6,962-8,065 | 8,057-8,526 |
| 200 | 40 KiB, 40 MB/s | 5,752-7,274 | 7,025-7,760 |
| 20 | 40 KiB, 40 MB/s | 8,081-20,280 | 15,950-20,350 |

The first row is near the usual 4,500 of the real runs, and nothing changes in its fifth minute. Live packs are the push rate times the time of a merge, so 11,208 means 4.5 s,
about the p99 of that window. They may therefore be an effect of the latency, and not its cause.

The model shows two limits. A slot with over 16 MiB of packs shares a queue with merges of gigabytes, and waits there until it is taken over, which fits the last row.
And packs at the object limit of `--maintenance-memory` stay: about 95 after 4.5 million pushes.

## Two tails of 15 s in `land`

[Those runs](../benchmark-runs.md) used `c3a47f9` and `a276eed`. Both precede `d03f08f`, which fixed [runs of 16 s](../merge-queue.md#figures) in which a search for merge bases read 300 packs in sequence.
`TestSourcesOfConsecutiveMergesLoadTogether` covers it. On six new seeds, with 20 instances on 4 cores, the slowest call took 2.4-4.1 s.

## `git fetch --deepen=1` in protocol v0

A tester (a model) saw 8.7 s against 1.4 s on 0.2.0, once, on a busy machine. A deepening now [lets the client finish](shallow-clone-exceeds-size-bound.md) its negotiation. That adds up to six rounds
in these runs, and no more at ten times the size. One run each, 0.2.0 first:

| Branches of the clone | Seconds | POSTs |
|---|---|---|
| 500 shallow | 0.3, 0.7 | 7, 7 |
| 5,000 shallow | 2.2, 2.7 | 11, 11 |
| 2,000 that the server lacks | 0.1, 0.7 | 2, 8 |
| 20,000 that the server lacks | 0.6, 1.1 | 2, 8 |
| 5,000 of each | 2.1, 3.0 | 11, 14 |

## A push over HTTP/2 hangs

It is a defect of the client. Before 8.5.0, libcurl [may ask for more of a body after its end](https://github.com/curl/curl/pull/12363), and git then
[waits for its own child](https://github.com/git/git/pull/1608). Of 12 pushes of 1-3 MB at 1 MB/s, two hung with git 2.39 and libcurl 7.88, also against 0.2.0. None did with
`http.version=HTTP/1.1`, or with git 2.56 and libcurl 8.23. Upstream dates the defect to 7.84, but the tester also saw the hang with git 2.30, whose libcurl was not checked.
