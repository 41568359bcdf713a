# A resent push with an idempotency key created an erased repository again

**Found by** an independent check (a model). The push was applied twice, and brought its purged commit back.

**Cause.** An erasure dropped the receipts from the state, and the request IDs from the slots.

**Fix.** Both keep those 8-byte hashes, so the copy gets an unknown outcome.

**Test.** `TestResentPushDoesNotRecreateAnErasedRepository`, on both sides of the 64 receipts.
