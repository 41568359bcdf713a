# A damaged tip hint on MinIO failed every gc

**Found by** the fleet tester (a model).

**Symptom.** `gc NAME` exited with 1, and each cold push took 5 s.

**Cause.** MinIO answers with a server error in place of damaged bytes, and both readers took that for an outage.

**Fix.** A collection reads the hint like a checkpoint, and replaces it if only that key stays unreadable. A push retries the read for 100 ms, and then reads the pack.

**Test.** `TestUnreadableHintDelaysNoPushAndIsReplaced`.
