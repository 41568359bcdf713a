# `verify` hid damage on a busy repository

**Found by.** The operator tester (a model).

**How it showed.** With a lost object and five pushers, `verify` exited with 1, blamed maintenance, and never printed the damage.

**Cause.** It discarded every problem whenever any pack had been replaced during the check.

**Fix.** It discards only the problems whose own pack, Git LFS prefix or source was released, and starts again only if none remains.

**Test.** `TestDamageIsReportedWhileMaintenanceDeletesOtherPacks`.
