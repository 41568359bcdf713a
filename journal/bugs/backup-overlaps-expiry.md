# A fork that expired during a backup kept its pin for ever

**Found by.** The tester of backups and upgrades (a model).

**How it showed.** After the restore every purge of its source failed with `pack is not in the store`.

**Cause.** The expiry deleted the fork's packs, its due marker and its own announcement at once. The backup had the older slots, and no key that led a
sweep to that name.

**Fix.** The announcement of the release stays for the grace period. The restore's `packlog gc` then releases the pin again.

**Test.** `TestBackupThatOverlapsTheExpiryOfAForkLeadsASweepToIt`.

**Notes.** The first attempt kept the packs for another grace period, which delays the deletion of content. `TestDeletedRepositoryStaysForRetention`
required that no key at all remains an hour after the retention period, which no fix can meet. It now requires that of all content at the same time,
and of the announcement and its due marker one grace period later. Cost: one more visit per expired repository.
