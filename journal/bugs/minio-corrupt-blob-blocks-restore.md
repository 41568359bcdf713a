# On MinIO, one corrupt object of a backup blocked every restore

**Found by** an independent model test of backups.

**How it showed.** `verify` and `restore` exited with 1, and nothing could be served.

**Cause.** MinIO answers with a server error, which counted as an outage.

**Fix.** The backup commands tell the two apart as instances do: the reads of one key fail for the retry period while the store answers for another. That is damage of one repository, in either store.
`prune` still refuses to remove a snapshot whose record is unreadable in that way, since it may be intact.

**Wrong guess.** The first fix recorded such a shard as restored. An independent model test of the fix showed that a minute of server errors then cost its repositories for good. A repetition now tries it again, unless an instance has started on the prefix.

**Cost.** Up to a minute for each such object.

**Test.** `TestBlobWhoseReadsFailIsDamageOfOneRepository`, `TestRecordWhoseReadsFailBlocksNoOtherSnapshotAndIsNotPruned`, `TestRepeatedRestoreReadsTheBlobsThatWereUnreadableUntilThePrefixIsServed`.
