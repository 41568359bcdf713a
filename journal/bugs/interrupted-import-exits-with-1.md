# An interrupted import exited with 1, not 130

**Found by.** The operator tester (a model).

**How it showed.** SIGINT during `git pack-objects` printed `signal: killed`.

**Cause.** The error of the child process hid the cancellation.

**Fix.** The error of the context takes precedence.

**Test.** `TestInterruptedGitCommandReportsTheCancellation`.
