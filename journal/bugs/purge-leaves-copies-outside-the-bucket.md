# A purge leaves copies in noncurrent versions, caches and backups (open)

**Found by** an independent review of the manual's caveats.

**Symptom.** A purge exits with 0 while the purged bytes are still in three places. No client of packlog can read them there.

**Noncurrent versions.** On a versioned MinIO bucket, three versions of packs stayed, and the command did not mention them.

- *Fix of the report.* `purge`, `namespace purge` and `namespace erase-logs` print `Not removed`, and `versioned` with `--json`, if the store has assigned a version ID to one of their writes.
- *Failed attempt.* I listed and deleted those versions with an S3 client. Under the shipped policy MinIO denied the deletion. Under Object Lock it refused even the root user.
  An operator enables versioning to survive deletions by these very credentials, so the policy must not allow it.
- *The exit code stays 0.* The header does not show whether any version is left, so a failure could never end, also not after the lifecycle rule has expired them.

**Caches.** An instance's memory and disk caches can hold blocks of a deleted pack. The disk cache is an unlinked file, which ends with the process.
No purge can clear them: it reaches an instance only through the bucket, does not know which instances exist, and one that is paused or cut off reads nothing. Waiting for that instance would never end. A restart clears them.

**Backups.** A purge does not know which backups exist: `backup create` needs only read access to the bucket, so the bucket is the same with and without one. A backup must also outlast whatever the bucket's credentials do.
The manual's steps remove the data with the backup's credentials; see [a bug in those](configured-policy-keeps-purged-secret.md).

**Cost.** None.

**Test.** `TestWriteWithAnyVersionIDShowsVersioning`, `TestPurgeFailsForALargeObjectThatNoRefReaches`.
`TestPurgeCommandsReportOnlyAVersionedBucket` runs both purge commands, and fails if either does not copy the flag to its result.
