# The copy of a keyed fork ignored the first verdict under a ref limit

**Found by** an independent model review of the design.

**Symptom.** With `--max-refs`, a copy got 403 or 404 although the first had created the fork, and a rejected fork was created later.

**Cause.** The handler checked the limit before the service, which looks up and records keys.

**Fix.** The service checks it, among its other rejections.

**Test.** `TestCopyOfAForkGetsItsVerdictUnderARefLimit`.

**Cost.** Two round trips and one slot for a keyed fork that the limit rejects.
