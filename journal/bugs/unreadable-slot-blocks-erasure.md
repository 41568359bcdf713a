# A slot that MinIO could not read blocked `erase-logs`

**Found by** an independent model test of the operator's tools.

**Symptom.** Every run exited with 1, also after `repair --force`.

**Cause.** The erasure reads each slot before it replaces it, and took the 503 for an outage.

**Fix.** A slot whose reads fail for the whole retry period, while the store answers for another key, is replaced like a damaged one.

**Test.** `TestErasureReplacesASlotWhoseReadsTheStoreFails`.

**Cost.** None.
