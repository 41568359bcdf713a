# `verify` exited with 1 for a pack that is corrupt on MinIO

**Found by** a run of the recovery procedures on MinIO.

**Symptom.** With one inverted byte in the file of a live pack, `verify` reported that it could not finish, and not that the repository is damaged.

**Cause.** MinIO fails the reads of such a key, and `verify` took that for an outage.

**Fix.** The command reports a pack as damaged if its reads fail for the whole retry period while the store serves other requests. On MinIO, `verify --prefix ''` then exited with 5 after 61 s.

**Test.** `TestVerifyReportsAPackWhoseReadsTheStoreFailsAsDamaged`.

**Cost.** One more request after each failed read of a pack.
