# An interrupted `verify --prefix` exited with 1

**Found by** an independent model test of the operator's tools.

**How it showed.** After a signal, it printed each repository in progress as failed, and exited with 1 instead of 130, once its last name had begun.

**Cause.** It noticed the cancellation only before the next name, and counted the canceled checks as failures.

**Fix.** A check that fails after the cancellation ends the command with that.

**Cost.** None.

**Test.** `TestInterruptedVerificationOfAPrefixReportsNoFailedRepository`.
