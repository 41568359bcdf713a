# Branches that end, in the mixed workload

**Problem.** `mixed` created 250 branches a second and deleted none, and fetched only pushes that were under a second old. So it could not show whether
deletions, expiry and pruning keep up, or what a lookup of an old or an unknown ID costs. Pruning could not even run: a server refused a retention below an hour.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How is a deletion checked? | By a push: its event, a listing on another instance, and the checksum of the agent's refs. By the rule: each agent lists its expiring branches when it finishes one. A branch may be absent only after its lifetime, and may never return. | Taking expiries from the event streams, which a run may omit |
| Which branches are old? | A reservoir of 1,000 finished branches, so ages are uniform over the run. A branch that leaves it is deleted a lifetime later, so deletions still equal creations. | Fetching deleted branches: the answer depends on a retention that the generator does not know |
| Does a deletion count as a push? | No. It would lower the CPU time and the requests per push by a ninth. | |
| Where is the minimum of 60 s for an expiry rule? | In the service, which `--allow-short-periods` can tell. The log accepts any positive time. | A setting of the state machine: instances with different flags would decide differently |
| May the flag allow a retention of 0? | No, 1 s at least. A collection without retention skips expiry, and is a purge if it is exhaustive. | |
| Does `mixed` shorten the periods itself? | No. Its targets are stated for default flags. Without short periods the rule deletes nothing within a run, and the report says so. | |
| How are stored bytes measured? | By listing the repository's prefixes behind the fault proxy | Walking the embedded store's directory, which fails on MinIO, on other machines and beside deletions |

`--allow-short-periods` is off and hidden because retention is what lets a fetch finish after its branch was deleted.

## What failed

The first run with pruning ended with `not our ref`. The server was right: after the run, the generator fetched its first 20 pushes again for git to verify, and their branches
had been deleted and pruned. The first 20 branches now stay.

One sample of the size per window made the drift a matter of chance: between collections, the last windows of one run had 1,241, 948 and 1,851 MiB.
A window now has the mean of five samples, unless a listing takes more than 2% of it.

The generator took a push for applied if the advertisement had its new value. For a deletion that is the zero ID, which a failed advertisement also gave. It now requires an answer, and an earlier attempt.
