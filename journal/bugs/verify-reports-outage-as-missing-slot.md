# `verify` reported a store outage as a missing slot

**Found by.** A tester of the fixes (a model).

**How it showed.** An outage of 15 s after the listing gave exit code 5 for an intact log.

**Cause.** A regression of [the search for unlisted slots](minio-verify-misses-damaged-head.md): every failed read counted as a slot. A guard for
that tested an error which the reader does not wrap.

**Fix.** The slot counts only if the store then answers the read of another slot, and again fails that key with a server error. Any other failure is returned.

**Test.** `TestOutageAfterTheListingIsNotReportedAsDamage`.

**Wrong guess.** A listing served as that check at first. A second tester (a model) then failed only the reads, with the same result.
