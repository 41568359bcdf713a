# With the `group` strategy, a quiet instance almost never won a slot

**Found by** a tester (a model), as a lead. In virtual time, 17 of 20 pushes beside a busy instance took over a minute.

**Cause.** After a sync that applied two slots, [the limit on detached slots](bug-lost-slots-under-busy-instance.md) delayed the write by a round trip, in which the busy instance took that slot.

**Fix.** With `group` or `backoff`, the writer syncs again during that check, and starts the next check early. A check before each probe too was tried, and gained nothing.

**Test.** `TestAttachmentCheckDoesNotStarveAQuietInstanceOfTheGroupStrategy`.

**Cost.** The median of that load is 7 s and the maximum 30 s. Without the limit they are 1 s and 5 s. The default strategy is unchanged.

**Open.** Beside a busy `group` instance, the slowest push of a `cooperative` one took 12 to 31 s in 5 runs, and 10.5 s in one run without the limit.
The same fix for every strategy gave 9 to 24 s in 6 runs. That is too little evidence to change the default strategy.
`TestCooperativeInstanceCommitsSoonBesideABusyOneOfTheGroupStrategy` shows it.
