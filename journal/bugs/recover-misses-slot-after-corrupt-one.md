# A corrupt slot hid a missing last slot from `recover`

**Found by** an independent model test of recovery, as a lead, and then shown in a Go test.

**Symptom.** An old log had a corrupt slot, and lacked the next and last one. `recover` reported only the corrupt slot. After the advised `repair`, collection deleted the upload of the missing slot, an acknowledged push.

**Cause.** The search for [an old upload of a missing last slot](recover-rolls-back-old-gap.md) ran only for a name without another old defect.

**Fix.** It also runs for such a name, for the uploads whose base is the last stored slot. [That slot stays reported](later-write-resolves-reported-slot.md). An upload with an earlier base may belong to the corrupt slot, and does not count.
The first version counted only old uploads, and an independent model test showed the same loss for a recent one. A damaged name is not rolled back, so no report would name that push.

**Test.** `TestMissingLastSlotAfterACorruptOneIsReported`. Its first form, an expected failure, showed the deletion.

**Cost.** A damaged name with a failed or interrupted push that is not yet collected needs `--discard-missing-logs` after its repair.

**A second case.** The search did not run for a name that the scan itself had marked as damaged, because the store failed the reads of a slot. Collection then deleted the same upload.
It is now a step of its own for every damaged name: `TestMissingLastSlotAfterAnUnreadableOneIsReported`.
