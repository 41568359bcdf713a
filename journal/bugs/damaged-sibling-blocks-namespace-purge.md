# One damaged fork of a template blocked the purge of every other tenant

**Found by** an independent model test of off-boarding, as a lead from reading. It was reproduced in Go tests.

**Symptom.** `namespace purge` exited with 1 before it had removed anything, if another tenant's fork of the same template had an unreadable log, or had only lost its first slot.

**Cause.** The purge read the state of every fork in the network, and its first slot, to find operations of format version 1. The collection of the template also read every holder of a pin.

**Fix.**

- A namespace purge does not follow the pins to other tenants' forks of a repository that exists in another namespace and descends from nothing. They are [no holders](sibling-fork-blocks-namespace-purge.md).
- Collection keeps the pin of a holder whose log is damaged, warns, and goes on.
- Every purge does without the first slot of a relative, unless version 1 wrote the second. If that relative stores a purged object, it counts as a holder.

**Wrong guess.** The first change alone did not help, since the template's collection still failed.

**Limit.** An unreadable log still makes the purge exit with 1, and name it, if that repository may be a holder: in `packlog purge`, or where the template is itself a fork, renamed or deleted. `repair` or a backup resolves that.

**Test.** `TestUnreadableLogOfASiblingDoesNotBlockThePurge`, `TestLostFirstSlotOfARelativeDoesNotBlockThePurge`. `TestNameOfASiblingThatNowHasAForkOfTheTenantIsAHolder` guards a true holder, and also passes without the fix.
`TestPurgeExitsWith1AndNamesTheDamagedLogOfARelativeUntilItIsRepaired` asserts the limit and its remedy.

**Cost.** None. A namespace purge no longer searches or collects those forks.
