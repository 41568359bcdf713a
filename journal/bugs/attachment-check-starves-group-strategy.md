# With the `group` strategy, a quiet instance almost never won a slot

**Found by** a tester (a model), as a lead. In virtual time, 17 of 20 pushes beside a busy instance took over a minute.

**Cause.** After a sync that applied two slots, [the limit on detached slots](lost-slots-under-busy-instance.md) delayed the write by a round trip, in which the busy instance took that slot.

**Fix.** With `group` or `backoff`, the writer syncs again during that check, and starts the next check early. A check before each probe too was tried, and gained nothing.

**Test.** `TestAttachmentCheckDoesNotStarveAQuietInstanceOfTheGroupStrategy`.

**The second fix.** Beside a busy `group` instance, the slowest push of a `cooperative` one still took 12 to 31 s. The first fix for every strategy gave 9 to 24 s, so the check
only worsened an older cause: a writer that never lists uploads starts each slot a round trip before any other instance knows of its predecessor, and loses only by chance.
Under `group` and `backoff`, the writer of every 64th slot now starts no write for 6 round trips. A busy `group` instance of 0.2.0 does not do that.
`TestBusyInstanceThatNeverListsLeavesSlotsToOthers` and `TestCooperativeInstanceCommitsSoonBesideABusyOneOfTheGroupStrategy` show it.

**Cost.** `group` and `backoff` write up to 7% fewer slots. In virtual time, a quiet instance beside them waits at most 3.6 s at the median, and waited 7.4 s in the worst of 160 pushes.
The default strategy is unchanged.
