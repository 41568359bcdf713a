# Pruning reads the log before it chooses its packs

## Problem

A pruning opened the packs of one state, and then read every slot of the retention period for the values that refs had lost. On a busy
repository, collection deleted packs of that state meanwhile, the attempt was superseded, and the next one read the log again.
With 10,000 forced pushes and a grace period of 5 s, `gc` made 89,435 slot reads and failed after 8 attempts. One slot takes 2.3 ms, so with
the default periods that begins at about one slot a second.

## Options

| Option | Result |
|---|---|
| Scan first, and keep the result for all attempts and for `retire` | **Chosen.** 8,900 slots beside pushes, 2 s of grace, in virtual time: 1 attempt and about 9,000 reads, against 8 attempts, 73,000 reads and a failure. |
| Stored lists of discarded values for each range of slots | [Added later](partial-pruning.md). They also spare the scan after a crash. |

The scan repeats until at most 32 slots are left, or until it stops gaining on the log. The prototype kept its result across a `repair`
and a reuse of the name, after which slot numbers can mean other slots. The scan now starts again then.

## What remains

In `gc NAME`, a walk of the objects that outlasts the grace period can still restart. The values stay in memory:
48 bytes each, or 15 GB for 14 days of 250 deletions a second (computed).
