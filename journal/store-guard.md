# A store that changes under running instances

**Problem.** Ceph RGW 16.2.15 ignores `If-None-Match` in a versioned bucket. With versioning enabled under three instances, the log was damaged
within 10 s in 2 of 2 runs. The probe ran only at start-up.

| Option | Result |
|---|---|
| Refuse every versioned bucket | AWS enforces the condition there. |
| Probe periodically, and nothing else | The damage takes seconds. 200 instances that probe every 10 s cost about $4,000 a month (calculated). |
| Fail only the write that returned a version ID | The writer then reads its slot, finds its verdict and acknowledges it. |
| **Withhold every request and response until a probe passes** | Chosen. It costs a correct store four round trips once for each process. |

Most pushes upload before they write a slot, so the upload trips the guard first. On Ceph, 0 of 24 pushes through four instances were
acknowledged while versioning was enabled. After its suspension 24 of 24 were, without a restart, and `verify` passed (`TestCeph`).

For a change without a header, a `Create` starts a race of four PUTs if the last one is 10 minutes old. That is at most $17 a month for 200
instances, and nothing for idle ones.

**What remains.** A slot write that was sent before the change can arrive after it, and overwrite a slot that is already acknowledged. No sender can recall it:
the argument is that for [an overwrite on MinIO](bugs/minio-slot-overwritten.md), whose test covers both.

A change without a header went undetected until the next race. [A later fix](bugs/store-stops-enforcing-conditions.md) narrows that to a second.

**A wrong guess.** The first test repeated the failed pushes, and expected `ok`. Later slots had adopted some of their uploads, as after any outage.

## Related decisions

- **Connections.** A retried error closes its connection. Throttling and 409 do not: they concern the key, and handshakes would add load. Resolved addresses are not shuffled.
- **Endless 409s.** Answers to other requests extended each of the committer's three attempts to 60 s. A conflict now gets 10 s.
- **One write a second per key.** Markers of Git LFS writers, uploads and merges have one writer each. The keys of periods and of Git LFS objects have many.
  `PutShared` accepts another writer's copy if the modification time advances during the call. Mere existence would accept a damaged or expiring object.
