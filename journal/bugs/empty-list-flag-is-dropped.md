# An empty value of a list flag was dropped

**Found by** an independent model test of changes.

**Symptom.** `set-rule --require-check ci --require-check ""` stored a rule without the second check, and `purge --deletion 3 --deletion ""` left a repository restorable. Both exited with 0.

**Cause.** The flag parser drops it. [The earlier fix](secret-removal-ignores-mistyped-input.md) covered only `--object`.

**Fix.** An empty argument of any list flag is a usage error. The first version counted elements and occurrences, and a second model test hid an empty value beside `ci,lint`. A trailing comma is still accepted. `--trusted-proxy` and `--verification-key` are exempt, since their empty value overrides the configuration, and grants nothing.

**Test.** `TestEmptyValueOfAListFlagIsRefused`.

**Cost.** None.
