# Pushes of many refs took instances past their memory limit

**Found by** the core tester (a model). 16 pushes of 100,000 refs took instances with 512 MiB to 955-1,584 MiB.

**Cause.** A combiner read 256 manifests of any size at once, and put all into one slot.

**Fix.** The first read of a manifest stops at 16 KiB. Larger ones are read, and put into slots, up to 4 MiB or one at a time. A large
manifest is no longer encoded for a key that cannot hold it. The peaks were 358-454 MiB. [A bound for all repositories](large-slots-of-many-repositories-memory.md) followed; the combiner reserves
nothing from the instance's budget.

**A second cause.** One later run reached 854 MiB. An instance probes the next slot every round trip, and each probe of a slot of 8 MB read and decoded its own copy.
The slower the machine, the more probes overlapped: a heap profile had eleven. A slot above 1 MiB is now decoded under the reader's mutex, which also holds back new probes.
On two busy cores, the highest peaks of three runs fell from 889, 673 and 464 MiB to 459, 453 and 471.

**Test.** `TestConcurrentProbesDecodeALargeSlotOnce`, `TestLargeManifestsOfASlotAreLimited`, `TestQueueHoldsOneManifestAboveTheLimitAtATime`.

**Cost.** One more GET for a manifest above 16 KiB.
