# What a store's defects can still lose

The state of each loss and wrong answer that needs a faulty store. A model checked each proof against log format 3, whose slots hold the hash of their predecessor and a digest of the accepted uploads.
Both are computed before a slot is written, from bytes that the writer already has. So they reveal a fault to a later reader, but give the writer no fact about the time after its last request.
On `aws` none of these defects is assumed.

Three arguments recur.

- **Last request.** An answer follows finitely many store requests. A run in which the store loses or damages an object directly after the last one has the same replies as a run without the fault, so it has the same answer.
- **Late write.** A PUT may arrive at any time after it was sent. If the store then ignores its condition, it replaces a slot after any number of read-backs. Format 3 still has two writers send different bytes to one key.
- **Unknown key.** If every listing omits a key whose name is not derivable, the replies equal those of a bucket without it. Format 3 has no index of repositories or uploads.

| Effect and fault | State | Test |
|---|---|---|
| A power cut loses acknowledged pushes | [`serve` refuses](bugs/serve-accepts-store-without-sync.md) a store that is known not to sync. Otherwise proven: last request. | `TestPushSurvivesAStoreThatLosesItsSlot`, expected to fail |
| A silent restart damages an upload, and its author acknowledges it | [Fixed](bugs/author-acknowledges-damaged-upload.md) if any request fails. Otherwise proven: last request. The pack's hash is in its key, but only a read can compare it. | `TestUploadThatASilentRestartDamagedIsNotAcknowledged`, expected to fail |
| A combiner commits a damaged upload after a step of the store's clock | [Fixed](bugs/checks-for-lost-writes-had-exceptions.md) | `TestCombinerSkipsADamagedUploadWithTheCurrentTimestamp` |
| A combiner commits the second announcement of a large damaged upload | Fixed, by the same change | `TestSecondAnnouncementOfALargeDamagedUploadIsNotAdopted` |
| A read error and a delayed competing write overwrite a slot | [Fixed](bugs/inflated-round-trip-loses-push.md) for the waits in the instance that precede the sending of the write. Otherwise proven: late write. The hash chain makes readers report it if a slot follows. | `TestPushSurvivesAStoreThatOverwritesItsSlot`, expected to fail |
| A combiner builds on a slot that is then overwritten | [Fixed](bugs/minio-combiner-builds-on-overwritten-slot.md) | `TestRacesOnAnOverwritingStoreLeaveEveryAcknowledgedPushReadable` |
| Versioning is enabled on Ceph during a slot write | [Fixed](bugs/store-stops-enforcing-conditions.md) by the read-back of the profile `ceph`. Otherwise proven: late write. Every later request is [withheld](store-guard.md). | `TestPushSurvivesAStoreThatOverwritesItsSlot`, expected to fail |
| A proxy hides the store's headers | [Fixed](bugs/unrecognized-store-has-no-overwrite-defense.md) | `TestFirstResponseResolvesTheProfile` |
| The store stops enforcing conditions unannounced | [Fixed](bugs/store-stops-enforcing-conditions.md) by the read-back, up to the late write, on every store that selects its own profile and can change. With `generic` and `minio-patched`, fixed from a second after the change: no check closes that second, and one before every write lost more. | `TestGuardPreventsAnOverwriteBetweenPeriodicRaces`; `TestGuardPreventsAnOverwriteDirectlyAfterItsCheck`, expected to fail |
| MinIO with unequal pools passes the probe | No finite probe detects every small pool. The read-back of `minio` [kept every push](bugs/store-stops-enforcing-conditions.md) on two real pools; it leaves the late write. | `TestProbeRefusesMinIOWithPoolsOfUnequalFreeSpace`, expected to fail |
| A silent loss under a busy writer loses pushes in flight, or damages the log | [Fixed](bugs/lost-slots-under-busy-instance.md) for pushes that begin afterwards. Otherwise proven: last request. A write in flight cannot be recalled, so it may follow a reused number; the hash chain then reports that. | `TestPushInFlightDuringASilentLossStaysReadable`, expected to fail |
| An instance serves lost refs for 10 s | [Fixed](bugs/checks-for-lost-writes-had-exceptions.md) for every read that must be fresh. An idle event stream, which need not be, still notices within 10 s. | `TestFirstReadAfterASilentLossShowsALaterPush`, `TestReadOfAThrottledLogDetectsASilentLoss` |
| A listing of MinIO omits keys | [Fixed](bugs/minio-listing-omits-repositories.md) for one exhaustion of its files. Otherwise proven: unknown key. | `TestConfirmedListingIsCompleteAfterTwoExhaustions`, expected to fail |
| A push gets `ok` after a damaged slot above 1 MiB, or an uncached one on a log with 1,024 packs | [Fixed](bugs/checks-for-lost-writes-had-exceptions.md) | `TestPushCoversADamagedSlotAboveOneMebibyte`, `TestPushBesideACombinerCoversAnUncachedSlotOfALogWithManyPacks` |
| A push gets `ok` after a slot that was just damaged | Proven: last request. [An attempt](bugs/push-follows-undetected-slot-damage.md) shortened the interval from 48 round trips to 12 for twice the GETs, and cannot close it. No data is lost: `repair` or the next checkpoint heals it. | `TestPushBesideACombinerCoversASlotThatWasJustDamaged`, expected to fail |
| A push is validated on the latest checkpoint of a lost history | [Fixed](bugs/lost-latest-validates-push.md) | `TestLogThatLoadedALostLatestCheckpointFailsAndTheNextOneLoads` |
| A read error of MinIO returns another key's object or delete marker | Fixed for [objects](bugs/minio-returns-other-object.md) and [markers](bugs/minio-returns-other-delete-marker.md) | `TestContentOfAnotherKeyFromAnEarlierReleaseIsAFailureOfTheStore`, `TestDeleteMarkerOfMinIOProvesAbsenceOnlyIfItIsListed` |

## Seeds after the last fixes

20,000 seeds from 5,000,000 ran on `generic`, `aws`, `minio` and `unknown` at `36aa2d2b`. None lost data or gave a wrong answer. Seed 5,015,941 (`minio`) refused a valid Git LFS upload as late: its new instance had only a
delayed sample of the store's clock, and the repository had been deleted 9 s earlier. By its trace that is the open bug of `TestLateWriteAppliesAfterAnOldRollbackDespiteADelayedFirstClockSample`. The checker excuses it only for pushes, and was not widened.
