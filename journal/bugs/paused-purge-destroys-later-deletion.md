# A paused purge destroyed a later deleted repository

**Found by** the collect tester (a model).

**Symptom.** A purge was paused while another repository took the name and was deleted. It then exited with 0, and that repository
could not be restored.

**Cause.** Each step read the state again, and released every deletion in it with zero retention.

**Fix.** A collection keeps the first state that it reads, and releases only the deletions in it. A purge fails with
`ErrRepositoryChanged` if the name has gained a repository or a deletion since.

**Test.** `TestPausedPurgeDoesNotApplyToALaterRepository` pauses at each request for a pack.

**Cost.** One more read of the log per `gc NAME`, and two per purge.
