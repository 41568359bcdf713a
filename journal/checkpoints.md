# Checkpoints and sync

## Problem

With a random instance per request, nearly every request meets an instance that is cold or behind. Sync is then on the
critical path twice per push, and its floor is 2 round trips: find the head, then read.

## Decisions

| Choice | Alternative | Reason |
|---|---|---|
| Checkpoints in a directory that sorts before the slots | Each beside its slot | A delta's base can be 10,000 slots back. Beside its slot, a short listing cannot show whether it still exists. In front, one listing of 8 keys holds all checkpoints and the head. |
| The base slot is in the key | In the body | The reader fetches base, delta and tail together: 2 round trips, not 3. |
| Each ref records its last slot, and the state keeps 512 deletions | The writer diffs against the base | The writer changes from slot to slot, and each would first download the base: cost per ref, not per change. With slots in the refs, any instance past the base can also apply a delta to its own state. |
| Every 8 slots | Every 16 | On paper: $0.63 more per million quiet pushes for writes, $3.20 less for the two syncs of a push on stale instances. |
| A waiting upload blocks a skip over its window | Verdicts in the checkpoint | The blocked read is at most the window, and rare. Verdicts would be in every checkpoint. |

Pinned by tests: a cold sync after 15 and after 1,007 slots takes 2 round trips and at most 10 requests; 32 pushes to a
repository of 50,000 refs write less than 64 KiB, checkpoints included.

## Faults found

- **A missing slot gave a stale answer on the second try.** The first sync listed the head, met the gap and failed. The
  next one probed, took the gap's 404 for the head, and succeeded with old refs. A 404 at or below a known head is now damage.
- **Every stale instance believed that the newest slot was brand new.** To tolerate clock skew, a slot's timestamp is
  clamped to "after the last time that it was known to be absent". The code used the time of the listing that had just
  found it. At 0.2 pushes a second that meant 22.9 listings per push and a p50 of 13.5 R; after the fix, 3.7 and 6.5 R.
  No test of correctness could see this: it showed only in the table of [commit-policy.md](commit-policy.md).
