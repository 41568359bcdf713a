# After a restore, one sweep of 0.2.0 destroyed another fork

**Found by** a tester of the fixes (a model).

**How it showed.** A backup overlapped a fork, and `gc` completed that fork after the restore. One sweep of 0.2.0 ran later. A fork that was made after the restore lost its packs, and `verify` had reported nothing.

**Cause.** The completed fork keeps the ID of its lost pin, and 0.2.0 unpins that ID [whoever holds it](completed-fork-releases-other-pin.md). An ID is a sequence number, which the restored log assigns again,
also to the pin of a deletion or a rename.

**Fix.** Before it completes the fork, collection writes fences to the source's log until its sequence number has reached that ID. If a fork has taken the ID already, that fork gets a replacement pin and copies its packs.
`verify` and `gc NAME` treat a pin as lost if it has released packs that its holder needs. Neither the format nor a decision rule changes.

**Trap.** With several lost forks, the replacement pin of the first takes the ID of the second. It is duplicated by the same rule.

**Limit.** A deletion or rename of the source between the copy and the `gc` of a restore can still take the ID, and a free name accepts no replacement pin. The manual's steps run `gc` before any instance starts.
A deleted source then cannot be restored: `TestDeletionThatTakesALostPinIDStaysRestorable`, which imitates the unpin of 0.2.0, is expected to fail. A renamed source stayed intact in a like test, because this release's sweeps copied its packs.

**Test.** `maintenance/lost_pin_id_test.go`.

**Cost.** Once per restore: one PUT for each operation of the source that the backup lacks before the fork, 256 at a time.
