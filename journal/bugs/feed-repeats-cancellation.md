# The event feed shows the cancellation of a rename twice (no bug)

**Found by.** A lead from reading the code.

**How it showed.** Several instances cancel one rename, and each cancellation is an event.

**Cause.** The log accepts a cancellation on an active repository, where it changes nothing.

**Fix.** None. A filter that omitted the repetitions was undone: the check of a record under load reported it, because the feed promises every
accepted operation, and is the same on instances of each release.

**Test.** `TestFeedShowsEveryAcceptedCancellation`.
