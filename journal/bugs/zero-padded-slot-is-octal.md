# `--slot 010` restored slot 8

**Found by.** The second operator tester (a model).

**How it showed.** `repo restore --ref main --slot 010` exited with 0, and set the ref to its value after slot 8.

**Cause.** The flag parser reads integers with base 0.

**Fix.** Integer flags are decimal.

**Test.** `TestNumbersAreDecimal`.
