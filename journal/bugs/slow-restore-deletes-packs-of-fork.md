# The restore's collection deleted the packs of a fork

**Found by.** The tester of backups and upgrades (a model).

**How it showed.** If `packlog gc` ran over an hour after the restore's copy, it deleted a pack that only a fork's log named, and the fork could not
be cloned.

**Cause.** A fork whose pin the backup lacked saved itself at its own first collection. Only the grace period kept the source from being collected
first.

**Fix.** The source no longer relies on time. The backup has the announcement of the lost pin, so before it deletes anything the source lets that
holder and all its descendants copy what they inherited. It does the same before it releases a pin that its holder does not recognize.

**Test.** `TestSourceThatIsCollectedFirstKeepsThePacksOfUnpinnedDescendants` and `TestPinThatIsPlacedAgainWithAnotherIDKeepsThePacksOfItsHolder`.

**Notes.** Cost: a collection reads each announcement whose key lacks the manifest and whose window has closed.
