# `recover` reported as missing a log that it had recovered

**Found by** an independent model test of changes.

**Symptom.** A run rolled a name back to before its creation while another log was missing. After that log was copied, every run exited with 5 for the recovered name.

**Cause.** A regression of [keeping the uploads that an unknown fork may have inherited](recover-deletes-packs-of-missing-log.md). The next run took them for the remains of a missing log.

**Fix.** An upload that an earlier run has fenced shows no missing log.

**Test.** `TestNameThatAnEarlierRunRolledBackHasNoMissingLog`.

**Cost.** None.
