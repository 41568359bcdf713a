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

`packlog-bench queue --entries 900 --instances 64`, with 300 open entries, a CI of 2 s and 1% of the sources failing, landed 21 and 23 entries a second on a busy machine.
