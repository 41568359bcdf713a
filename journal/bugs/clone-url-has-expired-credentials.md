# Clone URLs were signed with expired credentials

**Found by** the fleet tester (a model).

**Symptom.** After `ExpiredToken`, plain clones worked, but every clone from the store failed until a restart.

**Cause.** The signer had its own cache of credentials, which no response invalidated.

**Fix.** The store uses the signer's cache. A listing precedes each signature, so it finds the expiry first.

**Test.** `TestSignerFollowsTheStoreAfterExpiredToken`.
