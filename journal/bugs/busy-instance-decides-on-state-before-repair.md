# A busy instance decides writes on its state before a repair

**Found by** a developer (a model), from reading the code. It is open.

**How it shows.** A repair recovers a branch that a running instance's state lacks. That instance accepts a push which creates the same branch, and `verify` then reports that its verdict does not follow from the earlier slots.

**Cause.** Only a listing shows the repair marker, and a busy instance only probes for the next slot. `repair` also ignores the slots that follow its plan.

| Attempt | Result |
|---|---|
| List the log before a slot write if the last listing is over 12 round trips old | It adds a request to an ordinary push: `TestQuietPushTakesThreeRoundTripsWithItsAdvertisement` failed. Both tests still showed the bug. |
| `repair` ends with an empty slot, and the writer after such a slot lists the log | It fixed the first test, but not the second: a busy instance writes before that slot too. It was not kept, since the instances must stop either way. |

Until `repair` writes, an instance has nothing to detect, and no store request both rewrites an old slot and checks the head. So a fix needs a slot that suspends writes: a new decision rule, which 0.2.0 does not know.

**Mitigation.** The manual and the command said to restart the instances afterwards, which allowed this. They now say to stop them first (`TestInstanceThatIsStoppedForARepairDecidesOnTheRepairedState`). That costs the whole fleet's availability during a repair.

**Test.** `TestBusyInstanceDecidesOnTheRepairedState` and `TestRepairAgreesWithAPushThatFollowsItsPlan` are expected to fail.
