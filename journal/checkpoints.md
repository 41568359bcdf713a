# Checkpoints and sync

## Problem

With a random instance per request, nearly every request meets an instance that is cold or behind. Sync is then on the
critical path twice per push. With numbered keys alone its floor is 2 round trips: find the head, then read.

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

## A checkpoint under a fixed key

The slowest pushes of the main job all began on cold instances in its first 400 ms. Each paid the two rounds twice, for the
advertisement and for the push, before it could request a byte of the pack. 95% of repositories are idle, so nearly every
first request pays them too. The second round exists only because the reader does not know the checkpoint's name.

| Option | Outcome |
|---|---|
| Guess keys beside the listing | Works only for slot 1, which can be megabytes. Not built. |
| Rewrite a fixed key after every slot | $5 more per million quiet pushes, which breaks their budget. Under contention it is always a slot behind. Not built. |
| Keep only the fixed key when a repository settles | A paused writer could overwrite it with an old state, and the next reader would replay the whole log. Not built. |
| **A copy under a fixed key, written when it matters** | With each full checkpoint, on settling, and when the largest pack is replaced or first appears. |

The copy is only a starting point: the listing still names the head, and a copy beyond that head is ignored. The reader waits for it
only if the listing shows that it exists. A push validates against it at once, so the pack reads overlap the tail's.

| Exact counts from the tests | Before | After |
|---|---:|---:|
| Round trips of a cold sync: new, just repacked or settled | 2 | 1 |
| The same with later slots | 2 | 2, and the first state after 1 |
| PUT and LIST requests to settle a repository, to prune one | 13, 18 | 15, 22 |

[change-gains.md](change-gains.md) has the timed runs. Two first attempts were wrong. "Write it when the oldest live pack changes" assumed
that a repack's output takes its inputs' position, but it is appended. "When the largest pack changes" fired on every second push to a
tiny repository. A trace on separate machines then showed that each sweep visit rewrote the copy of an unchanged repository.

## Faults found

- **A missing slot gave a stale answer on the second try.** The first sync listed the head, met the gap and failed. The
  next one probed, took the gap's 404 for the head, and succeeded with old refs. A 404 at or below a known head is now damage.
- **Every stale instance believed that the newest slot was brand new.** To tolerate clock skew, a slot's timestamp is
  clamped to "after the last time that it was known to be absent". The code used the time of the listing that had just
  found it. At 0.2 pushes a second that meant 22.9 listings per push and a p50 of 13.5 R; after the fix, 3.7 and 6.5 R.
  No test of correctness could see this: it showed only in the table of [commit-policy.md](commit-policy.md).
