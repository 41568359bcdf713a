# After the loss of the newest slot, the feed and `restore-ref` answered 500

**Found by** a tester (a model), as a lead. The manual promises 503 and a reload.

**Cause.** A scan took every absent slot for a gap, although its instance had not yet noticed that the log was shorter.

**Fix.** It first confirms the last applied slot, with one GET.

**Test.** `TestScanOfALostLastSlotAsksForARetry`.
