# Merges reserve their ref

## Problem

A merge needs an unchanged ref for a whole attempt, so a client that keeps pushing [starved it](bugs/merges-starved-by-one-committer.md).
Three mechanisms in the log, 466 lines, inferred that from logged rejections. They needed three lost attempts, hid a notice in a request ID,
made large pushes wait for a sync, and could delay a write [past a proxy's timeout](bugs/commit-yields-past-proxy-timeout.md).

## Decision

A call that has tried for 2 s commits an advisory `ReserveRef`, and renews it every 4 s. After its validation, a push looks for one in the cached state,
which costs no request. Batches no longer shrink after a loss: the oldest request goes first, and the reservation lets its batch finish.

| Question | Choice | Why not the alternative |
|---|---|---|
| When to reserve | After 2 s, lost or not | Waiting for a loss wastes at least one attempt. The cost is a slot per 4 s of a slow merge. |
| When it expires | A lifetime from the time of its slot | An absolute time can pass during a slow upload |
| How long a push waits | 45 s, then `stale` | Letting it through starved slow merges. The merge would make it stale anyway. [No longer](bugs/reservation-rejects-unchanged-ref.md): the merge may fail. |

## Wrong guess

That a fixed lifetime of 10 s suffices if renewals overlap. With uploads of 70 s or 4 minutes, in virtual time, two tests starved.
The lifetime now adds the spread of the renewals' latencies, up to 10 minutes, and slow renewals are sent less often.
One pause of the instance then gave every later renewal a lifetime of minutes, and pushes failed for that long after a crash.
So a latency counts as at most 4 times the lowest one plus 20 s. A fixed limit of 40 s starved the merge with uploads of 4 minutes again.
