# The purge of a fork deleted the uploads that a repair of its source needs

**Found by** an independent model test of recorded client histories.

**Symptom.** After the purge of a deleted fork, `repair` could not rebuild a slot of the source that was seconds old.

**Cause.** A purge collected every relative with a grace period of zero.

**Fix.** In a relative that exists, an upload within the default grace period is deleted only if its index has a purged object, or cannot be read. `gc FORK --grace 0s` deletes only those that the fork had pinned.

**Test.** `TestPurgeOfAForkKeepsTheRecentUploadsOfItsSource`, `TestPurgeOfAForkDeletesTheRecentOrphanOfItsSourceThatHasTheObject`.

**Cost.** A purge reads the manifest and the index of each such upload.

**Bug of the first fix.** It also spared the purged repository's own uploads under a former name that was reused. Uploads from before a name's last deletion are never spared: `TestPurgeDeletesItsRecentOrphanUnderAReusedFormerName`.
