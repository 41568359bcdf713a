# `repair` exited with 0 while clones failed

**Found by** an independent model test of upgrades and repairs.

**Symptom.** With a corrupt pack, or after `--force` with missing objects, `repair` exited with 0 and `verify` with 5.

**Cause.** The final check was that of `verify --quick`, which reads no pack.

**Fix.** It is the whole check. `verify` of a fork also reports a source with a damaged log as a `pin` problem; it used to exit with 1, and so did the repair of that fork.

**Tests.** `TestResultOfAForcedRepairReportsMissingObjects`, `TestRepairKeepsTheKeyOfALostOrDamagedPack/corrupt`.

**Cost.** `repair` reads every pack once more, after the repository is available again.
