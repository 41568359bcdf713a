# A repeated erasure of logs deleted a later repository

**Found by** a review (a model).

**Cause.** The erasure was a flag of `namespace purge`, which first deletes every repository. The manual advised to repeat it a day later, when a new tenant may use the names.

**Fix.** `namespace erase-logs` is a command of its own, and skips each name whose repository exists or can be restored. So does a purge after its wait.

**Not built.** A record of the names that the first run saw. It needs a new kind of key, and a flag to remove the next tenant.

**Test.** `TestRepeatedErasureKeepsALaterRepository` and `TestPurgeKeepsARepositoryThatIsCreatedDuringItsWait`.
