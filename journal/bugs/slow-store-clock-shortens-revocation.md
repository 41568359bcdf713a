# The correction of a slow store's clock ended a revocation with a TTL (open)

**Found by** a model's search for decisions that rest on the store's clock alone, and then shown on a cluster.

**Symptom.** `token revoke --subject agent --revocation-ttl 1h` ran while the store's clock was 2 hours behind. Seconds later, after the correction, the token got 200.

**Cause.** The entry's end came from the store's clock alone.

**Failed attempt.** If the writer's clock was ahead of the store's, the entry also held the TTL as an interval by that clock, `system_interval`, and applied during both.
That removed the symptom, and was reverted after an independent model test had shown two regressions on a cluster whose store had the right time:

- A revocation of 10 minutes from a host that was 2 hours ahead ended on time, and applied again 2 hours later. From `token revoke` it then also covered the tokens that had been issued after its end.
  After a correction, a slow store and a fast host read the same, so the interval cannot serve one without harming the other.
- Release 0.4.0 dropped the field when it stored a revision. `backup restore` then reported that the source had lost revocations.

**Rejected without an attempt.** Ending the entry by the later clock: a host that is a year ahead would turn an hour into a year.

**Also open.** A revocation through the API is dated by the store, so it then [misses the tokens](revocation-misses-token-of-fast-clock.md) of the last 2 hours, with or without a TTL.
Such a token equals one that is issued after a revocation on an instance whose own clock is 2 hours ahead, and which must be valid.
`TestRevocationThroughTheAPICoversEarlierTokensWhileTheStoreClockIsBehind` is expected to fail. `token revoke` covers them.

**Test.** `TestRevocationLastsItsTTLIfTheStoreClockWasBehind` is expected to fail. `TestExpiredRevocationStaysExpiredIfItsWriterClockWasAhead` fails with the attempt.

**Cost.** None, since the attempt is reverted.
