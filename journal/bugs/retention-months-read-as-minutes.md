# `--retention 3M` meant three minutes

**Found by.** The second operator tester (a model).

**How it showed.** `gc --retention 3M` exited with 0, and permanently removed a repository that had been deleted 2 hours earlier.

**Cause.** Durations were converted to lower case, and `M` is months in systemd and rclone.

**Fix.** A duration whose first unit is `M` is refused as ambiguous. `1H 30M` still works.

**Test.** `TestDurationThatMayMeanMonthsIsRefused`.
