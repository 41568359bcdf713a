# A deleted fork whose pin a backup had lost was not restorable

**Found by** the second tester of changes (a model).

**Symptom.** A fork was created and deleted during a backup. Eight hours after the restore, `repo restore` failed.

**Cause.** Only live packs can be copied.

**Fix.** The [replacement pin](purge-skips-completed-fork.md) covers the packs that the source has. It cannot cover one that
was also pushed during the backup, which `verify` then reports.

**Test.** `TestDeletedForkWhosePinWasLostStaysRestorable`.

**Cost.** None.
