# `token revoke` ignored all but the last `--subject`

**Found by.** The third operator tester (a model).

**How it showed.** With two `--subject` flags the command exited with 0, and the first subject's token stayed valid.

**Cause.** The parser keeps the last value of a flag that is not repeatable. `--ref` of `log` and of `repo restore` had the same fault.

**Fix.** Those three flags, which select what a command acts on, exit with 2 when repeated. Settings keep the last value, on which wrappers rely.

**Test.** `TestRepeatedSelectorIsRefused`.
