# A deleted fork of a name that the backup lacked lost its packs

**Found by.** A tester of changes (a model).

**How it showed.** A fork was created, renamed and deleted during a backup that lacked the log of its first name. Hours after the restore it could not
be restored.

**Cause.** The source's pin for that first name looked like that of a crashed fork. Its release let the descendants copy first, which a deleted one
cannot.

**Fix.** Such a pin stays, with its announcement, while a descendant with a lost pin protects a key of the source.

**Test.** `TestOrphanPinStaysWhileADeletedDescendantNeedsIt`.
