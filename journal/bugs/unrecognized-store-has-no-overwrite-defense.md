# A proxy that hid MinIO's headers disabled the defenses against its defects

**Found by** a model's review of the known issues, by reading.

**Cause.** An unrecognized store got the profile `generic`, which assumes that the store enforces put-if-absent and lists every key.

**Fix.** It gets the new profile `unknown`, which has every defect that can lose data. Ceph and the embedded store are recognized by their headers, and keep `generic`.

**Cost.** Any other store pays for [the read-back of each slot](minio-combiner-builds-on-overwritten-slot.md), until its operator selects a profile.

**What remains.** A store that stops enforcing conditions is [detected only by a later check](store-stops-enforcing-conditions.md), and MinIO with [several pools](minio-pools-pass-probe.md) may pass the probe.
No request can prove that the next one is checked.

**Test.** `TestFirstResponseResolvesTheProfile`.
