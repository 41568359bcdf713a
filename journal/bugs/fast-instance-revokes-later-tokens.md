# A revocation on an instance with a fast clock covered later tokens

**Found by.** An independent model test of the core.

**How it showed.** `POST /revocations` on an instance whose clock was an hour ahead made every instance refuse the subject's tokens of the next hour.

**Cause.** The revocation took the later of the host's time and the store's. That suits the command, which runs on the issuing host, but an instance issues no such token.

**Fix.** The API uses the instance's corrected clock, as expiry does. If that is up to 30 s ahead of the store's, the call waits until the store's has passed the revocation.
Using only the store's time was rejected: with a store 20 s behind, the last tokens of a correct issuer would escape.

**Cost.** If the issuer's clock is more than 30 s ahead of the store's, the API no longer covers its newest tokens, even on an instance with the same clock.

**Test.** `TestRevocationOnAFastInstanceCoversOnlyEarlierTokens`.
