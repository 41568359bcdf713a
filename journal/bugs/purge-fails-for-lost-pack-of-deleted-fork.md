# A fork's lost pack failed every purge of its source

**Found by.** A tester of changes (a model).

**How it showed.** The purge exited with 1 and `pack is not in the store`.

**Cause.** The search for holders had to read every pack of the fork network.

**Fix.** A pack that the store does not have holds no object. A damaged one still fails the search.

**Test.** `TestLostPackOfAForkDoesNotFailAPurge`.
