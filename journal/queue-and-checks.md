# A merge queue without a leader

## Problem

Required checks applied to the sources of a merge, so two green branches that break each other both landed, and a check could not fail.
A queue built on top of packlog needed a database and a leader. The merge service ([merge-queue](merge-queue.md)) keeps its requests beside the log, and that caused 44 bugs.

## Decisions

Only the chosen options were built. The others failed on paper.

| Question | Choice | Rejected |
|---|---|---|
| Where the promise is enforced | One rule on every update of the branch, which does not know who submits it | A rule on the landing alone: each other kind of write would need its own refusal |
| What a step is | A push with a typed `QueueChange`, whose updates must match it | An operation that moves refs in its effect: events, restore, repair, recovery and the head's history all read `Push.Updates` |
| What keeps sources and candidates | Two refs per entry | A new kind of root for pruning, forks and backups. One ref at the last candidate: a squash does not reach its source. |
| Who runs a step | The writer of the slot that made it due, with separate tasks for outcomes and builds | The request that caused it: 300 checks on 200 instances would each start the same rebuild, and pushes, deletions and settings would each need a hook |
| Checks and ended entries | Tables outside the metadata. A delta checkpoint has only their new records, and a horizon removes old ones. URLs and outcomes stay in their slots. | Lists in every checkpoint: 1,024 ended entries are 120 KB, and last 100 s at 10 landings a second |
| Expiry and timeouts | An operation, from an instance with a clock | Dropping by the slot's time, on which verdicts would then depend |
| A conflict with a candidate | Provisional until the entry is first | Final at once: the entry that it conflicts with may fail |
| The message | A tag object under the source ref | A field of the entry: a purge cannot remove text from the log |
| A source whose merge is refused | The build halves its batch, and gives that entry a conflict | Failing the build, which stops the queue until the timeout |

A step goes through `ingest` and the merge service's own code for resolution, limits, denied paths and withdrawn sources. A landing carries the `MergeBatch` of a merge,
so the precondition on its sources, the fence from a fork and the attribution in events needed no second implementation.

The commits of an entry have the time of its creation, so two instances build the same candidate, and a rebuild on the same base keeps its checks.
That has one trap: with `fast_forward`, an entry that is queued again after a flaky failure has the same candidate. So a failure counts only if it was reported after the entry's addition.

## Figures

`packlog-bench queue`: 300 open entries, a CI of 2 s, 1% of the sources failing, 900 to 1,500 entries, 32 cores, R of 57-65 ms. Each delay is a p99 from the start of the
request until the event arrives. In brackets it ends at the time of the slot, which omits that slot's write and the 500 ms between the polls of the event stream.

| Run | Landings a second | Entry to candidate, s | Last check to landing, s |
|---|---|---|---|
| Target | 10 | 1.5 | 1.5 |
| First version, 16 instances | 25.2 | 1.09 (0.79) | 1.46 (1.08) |
| First version, 200 instances, three runs | 17.4, 19.8, 19.9 | 10.1, 1.46, 1.50 | 7.3, 14.1, 13.3 |
| The same, with 40 instances killed | 20.8 | 1.37 (1.00) | 13.6 (13.0) |
| A check remembers its requests, 200 instances, two runs on a busy machine | 23.7, 24.3 | 1.31 (0.92), 1.47 (1.02) | 1.53 (0.95), 1.49 (0.95) |
| After the review below, two runs on a quiet machine | 24.7, 25.3 | 1.31 (0.93), 1.45 (0.94) | 1.32 (0.90), 1.08 (0.87) |
| The same, with 40 instances killed, none of them a current combiner | 26.5, 23.2 | 1.39 (1.06), 1.50 (1.19) | 1.57 (1.01), 1.60 (0.94) |

The benchmark sends an idempotency key with each call. Once 64 keyed reports had displaced the receipts, every instance searched the slots that it had skipped for an
earlier copy, and those searches took up to 15 s. Each check now holds the fingerprints of its last requests, as a ref does: 245 slot reads became fewer than 10.
The wrong guesses were a herd of cold builders, and a cold landing that reads its sources one by one. In virtual time, a cold instance lands 100 entries and rebuilds 199 in 6 R.

A typical landing takes 17 R: 6 for the check's commit, 7 until the landing's slot, and 4 until the stream has it. The limit is two commits of 3 R each.
Each failure costs a rebuild, 0.5 s for 300 entries, and another run of CI, so an entry has three candidates on average.

A landing that failed for a damaged fork first stopped the queue for good, because an entry that has passed has no timeout. A landing now halves its batch as a build does,
and an entry that cannot land is canceled at the timeout.

## Review

A model-labelled review tried about 40 ways to move a branch with stock git, curl and the commands, and added the queue to the simulation. No write gave the branch a value without its checks. It found these faults:

| Fault | Fix |
|---|---|
| After a failed fetch, the guide's CI tested the previous checkout, and reported that result | It skips the candidate |
| The log took a delayed failure for a timeout, and ended an entry whose check was `pending` again (simulation) | A step says that it is a timeout |
| A step could have the plan of a later state than its objects and sources (simulation) | It opens the branch on the state of its plan |
| A deleted repository or a pruned candidate was logged as a fault and retried (simulation), while a rejection without a later slot was ignored, and a cancellation repeated it for ever | `step.isLostRace` requires the change that explains the rejection |
| `repo rename` and `repo set-rule` exited before the steps that they had made due | Every command advances the queues of its writes when it closes |
| Recent uploads moved the due marker by up to two grace periods, so only the first sweep covered a crash | No alignment while an entry is open. A cold sweep of 300 entries costs 612 GETs, and a busy repository is collected in each sweep anyway. |
| A report in flight could replace a newer failure that had been evicted | It is stale if the checks' horizon has passed its observed slot |
| An import of a mirror copied the refs of open entries | It skips them |

Two properties stay. A direct push of a commit that has passed is allowed, since the commit is tested, and it lands no entry twice. A keyed report that is retried after the eviction of its check applies again:
remembering it would take a search of the slots, or 30 records a second at the target. That cannot affect a candidate, whose checks are never evicted.
