# The promises of release 0.4.0 under faults (model-labelled)

A model that wrote none of the server listed what the requirements and the manual promise. It recorded what clients sent and received while instances were
killed, paused, cut off and restarted and the store failed, and checked each record. Each round used a later commit and new seeds, and every run is listed.

**None of the 31 runs lost an acknowledged write or gave a wrong answer. Eleven failed on promise 21:** one for a stall, and ten for documented refusals.

## Method

| Recorder | Origin | Cluster |
|---|---|---|
| A | An independent recorder that was written for release 0.2.0, unchanged. It is outside this repository. | 6 instances, also behind HAProxy and over SSH |
| B | `packlog-bench chaos` | 12 instances |
| C | New, for the promises of this release that neither covers. It is outside this repository. | 5 instances and a read-only one, with a grace period of 5 s |

All had 30-80 ms per store request, and 60 or 75 s of traffic unless stated. They shared 20 cores with other tests. A and C end each run by falsifying their own record, and detected every falsification.

## The promises

| # | Promise | Checked by |
|---:|---|---|
| 1 | After `ok`, every later read on any instance sees that update or a later one | A, B, C |
| 2 | A repository has one order of updates, and each old value matched at its position | A, B |
| 3 | A push of several refs applies wholly or not at all | A, B |
| 4 | Every commit that a ref reaches can be fetched whole, also during collection with zero grace | A, B |
| 5 | Pushes to different branches are never refused for contention | A with 300 pushers, B, C |
| 6 | A conflicting push gets a clean rejection. A rejection and "nothing was changed" are final. | A, B, C |
| 7 | Orphaned packs are collected, and a paused pusher commits no collected pack | A, B |
| 8 | Any instance may write a checkpoint, and one that restarts with empty caches answers correctly | A, B, C |
| 9 | A write with an idempotency key applies once, and its copies get its verdict | A, B |
| 10 | A late write undoes no rollback | A, B |
| 11 | A push with an observed slot applies only if its ref is unchanged since, and is rejected only if not | C |
| 12 | A merge has git's tree, and none is lost | A, B |
| 13 | Forks, renames, deletions and restores keep their refs; protection and a token's ref patterns and limits hold | A, B |
| 14 | A ref with a required check accepts only commits that have it | C |
| 15 | The event feed has no gap; a webhook is sent for every slot | A; B |
| 16 | A Git LFS object is served by every instance after its upload | A, B |
| 17 | A revoked token is refused within 10 s | A |
| 18 | A backup snapshot has every write that was acknowledged before it began, and restores to an intact repository, also after a killed `create` | C |
| 19 | A read-only instance is as fresh as the others | C |
| 20 | No instance serves an object after its purge | C |
| 21 | A request fails or stalls only because of a fault. Behind HAProxy, a small write survives the failure of its instance. | A, B |

**Not checked here:** power cuts, clock skew, AWS and Ceph, the upgrade, `repair`, `recover`, log erasure, memory limits, and every figure of speed or cost.

## Runs

The seed is 94000 + 100 × round + run. Round 2 is of the final code. R counts the [refused late writes](#refused-late-writes) that the checker reported, and P the [incomplete purges](#incomplete-purges).

| Run | Recorder and workload | Store | Round 0, 78ba529a | Round 1, f888670d | Round 2, 72fb2566 |
|---:|---|---|---|---|---|
| 1 | A: pushes, merges, renames, stock git | embedded | **4 R** | **1 R** | **4 R** |
| 2 | A: the same, with zero grace and purges | MinIO | **3 R, 13 P** | **4 P** | **3 R, 16 P** |
| 3 | B | embedded | passed | passed | passed |
| 4 | B | MinIO | passed | **[stall](#a-stall-after-repeated-takeovers)** | passed |
| 5 | A: large files and 16,200 refs, with zero grace | embedded | passed | passed | **1 R** |
| 6 | A: 300 pushers | MinIO | **1 R** | passed | passed |
| 7 | A: 300 pushers | embedded | passed | passed | passed |
| 8 | A: as run 1, without faults of the store | MinIO | **1 R** | passed | **1 R** |
| 9 | C | embedded | passed | passed | passed |
| 10 | C | MinIO | passed | passed | passed |
| 11 | A: 150 s, with zero grace and an instance paused for 125 s | embedded | | | passed |

| Total | Round 0 | Round 1 | Round 2 |
|---|---:|---:|---:|
| Load average of the machine | 76-104 | 135-274 | 57-188 |
| Acknowledged pushes | 57,405 | 44,866 | 58,047 |
| Instances killed, drained, paused, cut off | 65, 14, 35, 36 | 61, 16, 41, 28 | 70, 19, 50, 38 |
| Store restarts, outages, periods of errors | 5, 8, 13 | 9, 7, 11 | 6, 4, 18 |
| Snapshots restored; objects purged | 19; 4 | 19; 5 | 20; 6 |

## Findings

### A stall after repeated takeovers

A push timed out after 45 s with no fault to explain it, and dozens more took 27 to 38 s. The repository's slots were 10, 23, 25, 3, 5, 7 and 8 s apart, while other repositories went on committing.
Six of those slots were takeovers whose writers wrote no further slot in time. The slots show that takeovers tripled the followers' additional timeout: from 5.8 to 17.5 s and the limit of 20 s, and again from 0.9 to 7.9 s.
Why the writers fell silent is inferred: MinIO was overloaded, and sweeps logged listings that timed out for over a minute.

**It is not fixed,** so the pass of round 2 shows nothing about it. That timeout defends against [collapse under overload](commit-collapse.md), and a lower one was not tested. It is a [known issue](../docs/known-issues.md#time-memory-and-bytes).

### Refused late writes

Recorder A requires that a short pause or cut-off only delays a write. The server instead refuses one that [could undo a rollback](../docs/guarantees.md#late-writes), even if it is valid.
Each refusal in the failed runs was compared with the manual's conditions. Each overlapped a pause or cut-off, followed a change by at most 2.2 s, and was not a push of only new commits.
They agree with the manual, but remain failed requests where the requirements would prefer a delay.

### Incomplete purges

A purge exits with 1 if its name is created, restored or deleted meanwhile, [as documented](../docs/purge.md#other-failures). Recorder A does that on purpose, and does not expect that exit code.
