# A purge succeeded while a fork kept every Git LFS object

**Found by** an independent model test of the life cycle of names.

**Symptom.** After a fork in another namespace had rewritten its history, `namespace purge` exited with 0. All Git LFS objects of the tenant remained, and the fork served them.

**Cause.** The search for holders looked only for git objects.

**Fix.** It also reports each live or restorable repository that has an LFS prefix of a purged, deleted repository.

**Test.** `TestPurgeOfADeletedRepositoryReportsTheForksThatKeepItsLargeObjects`.

**Cost.** Such a purge exits with 4 until the fork is deleted, because a fork never copies Git LFS objects.
