# A store that stopped enforcing put-if-absent lost pushes for 10 minutes (partly open)

**Found by** a model's review of the known issues. On real processes, a proxy began to let every conditional PUT overwrite. Of 24 pushes 1.1 s later, 23 got `ok`; 21 of those were lost or unreadable, and 4 of 6 logs were damaged.

**Cause.** Unless the store returned a version ID, [only a race every 10 minutes](../store-guard.md) tested the condition.

**Fix.** A slot write follows, by at most a second, a conditional PUT of one permanent empty key that got 412. The upload starts that PUT, and a busy writer renews it in the background, so a push takes no more round trips.
If the PUT succeeds twice, the start-up probe runs and withholds every request. In the same experiment no push got `ok`, no log was damaged, and pushes resumed after the proxy was corrected.

Profiles with a read-back do not wait, because the wait would age their proof of absence. They check every 10 s. `aws` and `r2` do not check: they are selected by the endpoint, which no operator can reconfigure.

**Rejected.** A race on a new key takes three requests, cannot be hedged, and leaves the key if a command exits. A conditional PUT of the previous slot would restore that slot after an erasure.

**No check closes the last second.** Take a run in which a write follows its check, and a second run in which the store changes between them. The writer has the same replies in both when it sends the write,
so it sends it in both, and it cannot recall it. If the slot was acknowledged meanwhile, that push is lost. The only other defense is to acknowledge no slot until the writes that race with it have arrived, which is the
[read-back](minio-slot-overwritten.md). That leaves a write that is delayed for longer, which [nothing can prevent](../store-defects-status.md).

**Second fix.** Ceph is the one tested store on which an operator's ordinary step, enabling versioning, has this effect. It now gets the profile `ceph`, which has the read-back.
Every other store that packlog selects a profile for has it too, except AWS, R2 and the embedded store, which refuses versioning.

**Failed attempt: a check before every write.** It leaves a round trip instead of a second, and lost more, probably because the wait ages the writer's view of the log, so more writes aim at a slot that exists.

Each trial enabled versioning on Ceph 16.2 under 8 instances, which pushed to 6 repositories at 30-80 ms per request. The machine was shared.

| Defense | Trials | With a lost push or a damaged log | Acknowledged pushes | Push p50 | p99 |
|---|---:|---:|---:|---:|---:|
| A check within a second (`generic`) | 100 | 2 | 11,593 | 0.29 s | 0.46-0.52 s |
| A check before every write | 100 | 8 | 10,742 | 0.36-0.38 s | 0.77-0.81 s |
| Read-back (`ceph`) | 100 | 0 | 7,706 | 0.81-0.86 s | 1.26-1.45 s |

The difference between the first and the last row is within the noise of so rare an event. The read-back rests on the argument above and on the Go test.

**What remains.** `generic` and `minio-patched` have no read-back, which is their purpose. An operator selects them by name, and the embedded store can change only through a proxy that signs requests again
(`TestGuardPreventsAnOverwriteDirectlyAfterItsCheck` is expected to fail).

**Pools.** MinIO with pools of very unequal free space passes the probe (`TestProbeRefusesMinIOWithPoolsOfUnequalFreeSpace` is expected to fail). Two racing PUTs both win only if they reach different pools,
so for any number of races some small pool passes. With the profile `minio` the read-back covers that like a read error. A second, equal pool was added under five running instances:
of 480 racing pushes, 475 got `ok`, 5 an unknown outcome, and none was lost. `minio-patched` has no such defense, but also lost none in that run.

**A regression.** An independent model test of this fix failed only that key. Every push of the fleet then failed, and the listing of the start-up probe kept new instances from starting.
After three failed attempts, races on new keys now replace it for a minute, and the probe no longer lists it (`TestUnreadableKeyOfTheConditionCheckFailsNoWriteAndNoProbe`).

**A wrong guess.** The first proxy removed the header, which only broke the signature.

**Test.** `TestGuardPreventsAnOverwriteBetweenPeriodicRaces`, `TestConditionCheckOverlapsAnUploadAndDelaysNoBusyWriter`, `TestConditionCheckDependsOnTheProfile`, `TestConditionCheckFailsACreateOnlyIfTheStoreIsUnavailable`.
For Ceph, `TestFirstResponseResolvesTheProfile` and `TestRacesOnAnOverwritingStoreLeaveEveryAcknowledgedPushReadable`.

**Cost.** On Ceph, a push takes about three times as long, as in the table. Otherwise one PUT for a push on a quiet instance, at most two a second per instance, and one empty object per bucket. A follower that takes over waits a round trip for it.
In three alternating runs of `burst` on 20 instances and a shared machine, the median push took 727-836 ms on MinIO against 703-967 before, with a p99 of 941-1,140 against 912-1,350.
On `minio-patched`, whose writers wait for the check, the quieter runs had a median of 330-366 ms against 277-336, and of 1.5-2.1 s against 1.1-1.4 s for 300 pushes at once. Four more pairs were all noise.
