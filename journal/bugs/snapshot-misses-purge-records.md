# Snapshots had outdated purge records

**Found by** a developer (a model), who compared every kind of key with a restore.

**How it showed.** After `purge --object` found a fork that holds the object, later snapshots lacked its record. After a purge or erasure ended, they kept the records that it had deleted, with their object IDs, until the repository's next change. No fault was needed.

**Cause.** `create` captures a repository only if its uploads or head markers have changed. These steps change `purges/` after the last slot.

**Fix.** They store a head marker of the current slot with a random hash.

**Rejected.** Listing `purges/` in each snapshot. Every pruning leaves a record, so that listing grows with the history of idle repositories.

**Not changed.** A repository that has never discarded an object is still not listed. Its record holds no object ID, only the names in which a repeated purge looks for delayed uploads, which a restore does not have.

**Cost.** About four requests for each purged or erased name, and one empty key until its next change.

**Tests.** `TestSnapshotHasThePurgeRecordsThatChangeWithoutASlot`, `TestSnapshotAfterAnErasureLacksThePurgeRecordsThatItHasDeletedLast`.
