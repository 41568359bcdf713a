# A paused collection stored a purged secret while it finished the pruning of a purge

**Found by** an independent model check of a record of requests under faults.

**Symptom.** A sweep met the condemned packs of a running `purge --object`, and built a pack of their retained objects, with the secret. Its instance was paused for 2 hours, stored that pack, and crashed. The purge had exited with 0, and the secret stayed for 18 days. Release 0.4.0 does the same.

**Cause.** [The check before an output's last byte](paused-repack-stores-purged-secret.md) knew only a pruning that began after the validation. This output was validated during one.

**Fix.** It also stops the output of a `retire` once another has ended that pruning. Hints and clone packs hold only what refs reach, which a purge does not remove.

**Test.** `TestRetirementThatWasPausedAcrossAPurgeStoresNothing`. Without the fix, the pack remains.

**Cost.** None.
