# `recover` rolled back an old log that ended before a repack

**Found by** an independent model test of changes.

**Symptom.** A copy lacked the end of a 30-day-old log, and the repository had been repacked since. `recover` discarded three pushes, printed none, and exited with 0. Release 0.4.0 does the same.

**Cause.** The repack's output replaced the deleted packs of the kept state. That protected it, and protected packs did not date the missing slots, although only those of another name should be exempt.

**Fix.** A pack that the name's own state keeps dates the missing slots too, so the name is reported as damaged.

**Test.** `TestOldLogThatEndsBeforeARepackIsNotRolledBack`.

**Cost.** A copy without modification times needs `--discard-missing-logs` if it lags behind the repack of an idle repository. A second model test met that with rclone's server-side copy within MinIO, which keeps no times.
