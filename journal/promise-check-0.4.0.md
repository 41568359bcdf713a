# The promises of release 0.4.0 under faults (model-labelled)

A model that wrote none of the server listed what the requirements and the manual promise. It recorded what clients sent and received while instances were
killed, paused, cut off and restarted and the store failed, and checked each record. No run was repeated, and every run is listed.

## Method

| Recorder | Origin | Cluster |
|---|---|---|
| A | The [independent recorder](independent-promise-check.md) of earlier releases, unchanged. It is outside this repository. | 6 instances, also behind HAProxy and over SSH |
| B | `packlog-bench chaos` | 12 instances |
| C | New, for the promises of this release that neither covers. It is outside this repository. | 5 instances and a read-only one, with a grace period of 5 s |

All had 30-80 ms per store request, and 60 or 75 s of traffic. They shared 20 cores with other tests. A and C end each run by falsifying their own record, and detected every falsification.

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

**Not checked here:** pauses of two minutes, power cuts, clock skew, AWS and Ceph, the upgrade, `repair`, `recover`, log erasure, memory limits, and every figure of speed or cost.
