# The event feed showed the cancellation of a rename twice

**Found by** a lead from reading the code (a model).

**Cause.** The log accepts a cancellation on an active repository, where it changes nothing. Several instances may cancel one rename.

**Fix.** The feed and `packlog log` omit a cancellation if another was accepted after the slot on which it was validated.

**Test.** `TestFeedShowsEachCancellationOnce`.

**Rejected.** A rule that rejects it would make `verify` fail on released logs.

**Cost.** For each cancellation, a read of the few slots since its freeze.
