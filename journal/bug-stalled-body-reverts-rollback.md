# A push with a stalled body reverted a rollback

**Found by.** The second core tester (a model).

**Symptom.** The body of a push stalled after its commands. The push was repeated and rolled back, and applied again when the last bytes arrived.

**Cause.** The observed slot dated from the end of the body. API writes and Git LFS uploads did the same.

**Fix.** If a body takes more than 1 s, the instance reads the head, and the request observes no later slot. The context carries that limit.

**Test.** `TestPushWithASlowBodyObservesTheStateAtItsArrival`, and its counterpart for the other writes.

**Rejected or wrong.** A sync at the arrival of every request would add a read per push to sustained load.

**Cost.** One sync for each request whose body takes more than 1 s. A change during a long upload now rejects it even if it was undone.
