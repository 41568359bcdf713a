# Clock skew shortened the life of an idempotency key

**Found by** an independent model test with skewed clocks.

**Symptom.** With one clock 20 s behind the store's and one 20 s ahead, a copy was applied again after 9.5 minutes.

**Cause.** A clock is corrected only beyond 30 s, and the expiry compared two clocks with exactly 10 minutes.

**Fix.** A key lasts 10 minutes and twice that tolerance.

**Test.** `TestKeyLastsTenMinutesBetweenUncorrectedClocks`.

**Cost.** A deliberate repetition with the same key and commands is a new request one minute later.
