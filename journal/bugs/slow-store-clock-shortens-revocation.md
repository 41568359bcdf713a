# The correction of a slow store's clock ended a revocation with a TTL (partly open)

**Found by** a model's search for decisions that rest on the store's clock alone, and then shown on a cluster.

**Symptom.** `token revoke --subject agent --revocation-ttl 1h` ran while the store's clock was 2 hours behind. Seconds later, after the correction, the token got 200.

**Cause.** The entry's end came from the store's clock alone.

**Fix.** If the writer's clock is ahead of the store's, the entry also holds the TTL as an interval by that clock, and applies during both.
A later entry replaces it only if it lasts through that interval, or with `--replace`. Release 0.4.0 ignores the field, and drops it when it stores a revision.

**Rejected without an attempt.** Ending the entry by the later clock: a host that is a year ahead would turn an hour into a year.

**Open.** A revocation through the API is dated by the store, so it then [misses the tokens](revocation-misses-token-of-fast-clock.md) of the last 2 hours, with or without a TTL.
Such a token equals one that is issued after a revocation on an instance whose own clock is 2 hours ahead, and which must be valid.
`TestRevocationThroughTheAPICoversEarlierTokensWhileTheStoreClockIsBehind` is expected to fail. `token revoke` covers them.

**Test.** `TestRevocationLastsItsTTLIfTheStoreClockWasBehind` fails without the fix. `TestReplaceEndsARevocationThatWasWrittenWhileTheStoreClockWasBehind` bounds it.

**Cost.** No request. If the host's clock was the wrong one, the entry ends on time, or at most one TTL and 70 s later, and can apply once more for that long when the store's clock reaches the host's time.
After a correction the two cases read the same, and refusing is the safe answer.
