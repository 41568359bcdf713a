# Store errors were logged as a damaged slot

**Found by.** A tester of the fixes (a model), and a check of recorded load.

**How it showed.** While the store answered some requests with 500, intact logs caused the warning "a slot is damaged or unreadable".

**Cause.** The comparison before a push gives up after a few attempts, and used one warning for failed reads and for differing bytes.

**Fix.** Failed reads get their own warning, with the store's error. The slot is still covered with a checkpoint.

**Test.** `TestFailedComparisonLogsTheStoreErrorAndNoDamage`.
