# MinIO could overwrite the first copy of a keyed merge

**Found by.** An audit (a model), by reading the code after [the same defect lost a slot](minio-slot-overwritten.md).

**How it showed.** On a simulated store that ignores conditions, the copy of a keyed merge was merged again a minute after a rollback.

**Cause.** Only the conditional PUT told a copy from the first request.

**Fix.** The call reads the key before it writes. Under the disk fault, that read fails.

**Second fix.** Two concurrent copies can both find the key absent, and the later PUT can be delayed for any time. They then counted as two calls, and the
second answered `up_to_date`. A read-back would show each call its own write. Now the first half of a merge request's ID is that of its idempotency key, and a call takes the first outcome
with that prefix after its observed slot. An ID that is wholly derived from the key was rejected: earlier releases could take the outcome of an expired use of the key for it.

**What remained.** One of the two copies merges, and the other changes nothing or is rejected, because the source or the branch changed between their reads. That answer is only in the overwritten key,
so the delayed copy reads the same bytes as if it were alone. Recording it in the log [blocked the merges into other branches](merges-block-other-branches.md).

**Third fix.** On a store that may overwrite, each call stores an empty claim under the ID of the first copy that it has read, and then lists the claims of its key.
Of two calls with different first copies at least one sees the other's claim, and reports an unknown outcome. So does every later copy. That costs a PUT and a listing per keyed merge on MinIO and versitygw.

**Fourth fix.** That left a call whose first copy had an answer with 504 for an hour, and the profile `generic` with another answer. A call that lists only its own claim now stores its request
as a confirmation before it goes on, and a call that lists a confirmation answers by that request. An unknown outcome remains only while no copy has an answer or has applied anything.
Every profile that may lose writes, which is all but `aws`, now uses claims.

**Tried.** Listing the claims before writing one, and adopting the request of an existing claim. A copy that was delayed between that listing and its claim still made all later ones get 504.

**Format 4** [keeps these keys in the log](../merge-keys.md), which names the tests. The first copy and its claims are gone.

**Cost.** One GET and one round trip for each first copy of a keyed merge. Except with the profile `aws`, also two PUTs and a listing, in three round trips; a later copy sends one PUT less.
