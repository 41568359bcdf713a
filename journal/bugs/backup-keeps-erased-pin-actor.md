# Snapshots kept the actor that an erasure had removed from a source's log

**Found by** an independent model test of [that removal](erasure-keeps-actor-of-old-pin.md), which had caused it.

**How it showed.** After `erase-logs` exited with 0, `backup create` and `prune --keep-last 1` kept the actor of a fork of release 0.4.0, and a restore stored it again. `--full` did not help.

**Cause.** The removal overwrites an old slot after a reset that is no erasure. `create` copied a log again only after an erasure.

**Fix.** When it captures a reset that supersedes a slot with the actor of a pin, it copies that log again, with the redacted slot in its place. It does not wait for the overwrite, which no marker follows.

The same test found that `create` through another endpoint refused the store if that slot was the last captured one. The first form of the removal had dropped the slot's stamp, which the redacted slot keeps.

**Cost.** After each reset, one more read of the backup's copy of that log. After such a removal, one new copy of the log, but not of its files. If the `create` of 0.4.0 captures the reset, only `--recopy` removes the actor.

**Test.** `TestSnapshotLacksTheActorThatAnErasureHasRemovedFromAPin`.
