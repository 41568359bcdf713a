# A deletion at a paused instance deleted a later repository

**Found by** a tester (a model) of [the fix for paused instances](paused-socket-undoes-rollback.md).

**Symptom.** A deletion, a rename and a restoration without idempotency keys waited at a paused instance. Each was repeated elsewhere and reverted, and then applied again.

**Cause.** These calls dated from the start of their handler.

**Fix.** A call that may have waited fails with status 503 (504 with a key) if its name was both taken and freed since the start of the pause.
Exempting calls with a key was wrong, because HAProxy gives each repetition a new one.

**Test.** `TestWriteAtAPausedInstanceAppliesUnlessItUndoesARollback`.

A retry whose first copy applied before the pause needed [another fix](paused-retry-applies-twice.md).

**Cost.** Up to three reads of slots and their modification times, for a waiting call on a recently created name. A deliberate call that waited after both changes must be sent again.
