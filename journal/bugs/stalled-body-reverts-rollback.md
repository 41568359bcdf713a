# A push with a stalled body reverted a rollback

**Found by.** The second core tester (a model).

**Symptom.** The body of a push stalled after its commands. The push was repeated and rolled back, and applied again when the last bytes arrived.

**Cause.** The observed slot dated from the end of the body. API writes and Git LFS uploads did the same.

**Fix.** If a body takes more than one round trip of the store, the instance reads the head, and the request observes no later slot. The context carries that limit.

**Test.** `TestPushWithASlowBodyObservesTheStateAtItsArrival`, its counterpart for the other writes, and `TestPushWithAStalledBodyDoesNotUndoAnImmediateRollback`.

**Rejected or wrong.** The first fix waited 1 s, and an audit (by a model) rolled a push back within that time. A repetition and a rollback take at least six round
trips, so a read after one precedes them. A body that ends sooner starts the ordinary observation.

**Cost.** One shared sync for each request whose body takes more than a round trip. A change during a long upload now rejects it even if it was undone.
