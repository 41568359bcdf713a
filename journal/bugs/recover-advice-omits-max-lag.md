# The advice for a reported name omitted `--max-lag`

**Found by** an independent model test of recovery.

**Symptom.** `gc`, `purge` and `repair` advised `recover --discard-missing-logs`. For a log that lacked several old slots, that exited with 5 and left the name blocked.

**Cause.** Uploads prove those slots, so they are an old defect, which only a larger `--max-lag` gives up. Only `recover` itself said so.

**Fix.** Both messages and the manual name it. The flag alone deliberately discards no proven old push.

**Test.** `TestAdviceForSeveralOldMissingSlotsResolvesTheName`, which fails with the former message.

**Cost.** None.
