# One snapshot under a fast store's clock made `prune` remove the others (partly open)

**Found by** a model's search for decisions that rest on the store's clock alone, and then shown on a cluster.

**Symptom.** The third snapshot began while the store's clock was 30 days ahead. `prune --keep-within 1d` removed the first two, which were seconds old, also after the correction.
Such a snapshot also took one day of `--keep-daily`, and one from a slow clock was removed early.

**Cause.** Periods counted back from the latest snapshot's time, which [came from one clock](prune-trusts-host-clock.md).

**Fix.** `prune` keeps the union of three selections: by that time, by the clock of the source's store, which the record now holds if it differs, and without the snapshots that are dated after the store's current time.
In the last, no snapshot counts as older than its predecessor.
So it never removes more than before, and no host's clock takes part. `--keep-last` is unchanged. Release 0.4.0 ignores the field, and prunes as before.

**Rejected without an attempt.** Dating a snapshot by the median of the three clocks would outvote a correct backup store wherever the source's store shares a machine with the command.

**Open.** Both stores' clocks are ahead, as when they are one store, and the prune runs before the clock is corrected. The same holds if the backup has stopped, and the wrong time has passed.

| Run | Snapshots, by the stores | The hosts' clocks at the second | Required result of `--keep-within 1d` |
|---|---|---|---|
| 1 | 5 minutes apart, dated 30 days apart | Right | Keep the first |
| 2 | 30 days apart | 30 days behind | Remove the first, since maintenance follows the store |

Every stored byte and every clock reads the same in both, so any rule fails one of them. `TestPruneWhileBothStoreClocksAreAheadKeepsRecentSnapshots` is expected to fail.

**Test.** `TestWrongStoreClockMakesPruneRemoveNoRecentSnapshot` and `TestSnapshotOfAFastStoreClockTakesNoDayOfKeepDaily` fail without the fix. `TestPruneOnAHostWithAWrongClockFollowsTheStore` bounds it.

**Cost.** No request. While the stores' clocks differ, their days differ, so `--keep-daily` can keep up to twice as many. A snapshot with a future time stays until that time, as before, unless `--keep-last` alone removes it.
