# A MinIO with several pools can pass the start-up probe

- **Found by** a developer (a model), while racing writes for [another bug](minio-partial-slot.md).
- **Symptom.** On MinIO 2025-01-20 with two pools, 273 of 725 races of four conditional PUTs had two winners. `serve` still started in 5 of 20 attempts, and two instances could then win one slot. No lost push was provoked.
- **Cause.** MinIO apparently checks the condition only in the pool that it has chosen for the write. The probe ran three races.
- **Fix.** On MinIO the probe runs 32 more. It then refused 20 of 20 starts on two pools, and none of 20 on one directory. Pools of very unequal free space were not tested, and may still pass.
- **Test.** `TestProbeRefusesMinIOOnWhichOnlySomeRacesHaveTwoWinners`.
- **Cost.** On MinIO, 129 more requests and two more round trips at start-up.
