# One rule for late writes, and one retry loop

**Problem.** A write that waited at a paused or cut-off instance could undo the rollback of its own repetition. Release 0.3.0 had four
sets of timing rules against that, and none for Git LFS. A model-labelled check found eight faults in them, and 34 of 1,168 valid writes
refused under pauses of 1 to 5 s. A push also passed six nested retry loops, and three values in its context decided whether it applied.

| Option | Result |
|---|---|
| No guard, as in git's server | The simulation passes, and a paused instance can undo a rollback. |
| A late write observes the head known at its arrival | About 60 lines. 23 of 102 related tests fail: a client's own preceding push refuses its next one. |
| **Declared dependencies, ordered by the store's clock** | Chosen. A timely write sends no further request. |

`repostate/dependency.go` declares what each operation depends on, and by which effects a copy of it is recognized.
`commit/late_write.go` holds the rule. A client that states its observed slot needs no clock.

**Wrong guesses.**

- *In doubt, refuse only if the unordered slot left the old value.* That misses a retry whose first copy is older and whose rollback is
  unordered. Refusing every exact inverse fails a client that deletes the branch it has just created. So the rule looks for a copy in the last 2 minutes.
- *One threshold of 2 s suffices.* Release 0.3.0 also stopped a lifecycle call after 1 s, and a push with a short stall and a slow body. Both conditions stay.
- *Only clocks can bound the first head.* Seed 14 of the simulation applied a push after a later rename. The slot of a write's own verdict follows its arrival, and now caps it.
- *A first head within 4 round trips is the head at the arrival.* A rollback in that time was then undone by a write that took over 2 s, which 0.3.0 prevented.
  Ordering all such writes by the store's clock would refuse valid ones on an instance that is only overloaded. So a writer's timestamp selects the slots to doubt, and only in this case.

**Cost of ordering by the store's clock.**

- Slots from up to 2 s before the arrival are unordered. A stalled, deliberate repetition in that time is refused, where 0.3.0 often accepted it.
  So is a late `restore-ref` right after the change that it reverses.

**Measured.** One run of 60 s on 6 instances, on a shared machine, with 12 pauses of 1 to 5 s: 8 of 3,453 writes failed because of a pause, 5 pushes and 3 deletions.
A later run of 120 s with 45 such pauses refused 29 of 8,664 writes. Its 6 refused pushes each also deleted a ref, or moved one to a commit that had been pushed before.
