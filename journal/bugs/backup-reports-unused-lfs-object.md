# Every backup command exited with 5 after `recover`

**Found by** an independent model test of the operator's tools, with rclone under load. The seeded test of chained incidents had an allowance for it.

**How it showed.** A copy lacked a recent Git LFS object of a deleted repository with an earlier fork. After `recover` and `verify` exited with 0, each `backup create`, `verify` and `restore` reported that object, for as long as the fork existed.

**Cause.** A pin covers a whole Git LFS prefix, and a snapshot required every object that was ever registered under it.

**Fix.** After all logs are captured, `create` follows the pins on the prefix of a lost object. If no live or restorable repository has it, the manifest omits it. `verify` and `restore` apply the same rule. If the snapshot lacks a holder's creation, the object is still reported.

**Failed attempt.** Excusing only the objects that were registered after the last pin. 11 of 2,500 seeds still failed: `recover` also drops an object from a renamed repository, whose pin is later than the registration. Distrusting every holder with a damaged log failed 1 of 3,000; a holder inherits nothing after its creation.

**Cost.** None without a lost Git LFS object. With one, a command reads the backup's logs of the holders. Release 0.4.0 reports the object again if it captures that repository from its first slot.

**Tests.** `TestLostLargeObjectIsReportedOnlyWhileARepositoryMayHaveIt`, `TestLargeObjectThatARecoveryHasDroppedFromARenamedRepositoryIsNotReported`, `TestLostLargeObjectThatADamagedHolderHasNotInheritedIsNotReported`, `TestLostLargeObjectThatOnlyAForkHasIsReported`, `TestLostLargeObjectIsReportedWhileTheLogOfItsHolderIsDamaged`. The seeded test has lost its allowance.
