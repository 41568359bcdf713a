# A keyed rejection got the code `fenced` during a repair

**Found by** an independent model test that recorded clients under faults.

**Symptom.** A stale write with an idempotency key got 409 with the undocumented code `fenced`. Its copies got the same.

**Cause.** A reset fences every upload with an earlier base, also the record of a refusal. Any verdict on a refusal ends its request, and was reported as it stood.

**Fix.** The answer is the verdict inside the refusal. The rule that decides the slot is unchanged, so stored logs and checkpoints still verify, and 0.4.0 computes the same state.

**Test.** `TestRefusalThatAResetFencesKeepsItsVerdict`.

**Cost.** None.
