# HAProxy resent a refused stalled call, which then undid a later change

**Found by** a developer (a model), with real HAProxy and the shipped file.

**Symptom.** The reads of one log stalled for 4 s while `/storez` passed. A `PATCH` was repeated and undone elsewhere, and then got 200 and applied.

**Cause.** The instance refused it with 503. HAProxy retries that status, and the next instance saw a new arrival. Ref updates and commits of the API did the same.

**Fix.** With an idempotency key, which HAProxy always adds, every such refusal is 504 `outcome_unknown`, as for merges. That is also the true answer, since another copy may apply.

**Test.** The keyed cases of `TestLateOperationIsOrderedAfterARollbackOnlyIfAllClocksAgree`.

**Cost.** None.
