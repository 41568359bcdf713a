# The copy of a keyed revocation was applied again

- **Found by:** a model's comparison of the manual's promises: every keyed write applies at most once, but revocations ignored the key.
- **Symptom:** A delayed copy also revoked the tokens that had been issued since the first. With `replace` and a TTL, it ended a later, permanent revocation.
- **Cause:** The revocation list is no repository's log, and so had no record of keys.
- **Fix:** Each revision holds the entries of the keyed requests of the last 11 minutes. A copy changes no entry, and returns that of the first.
- **Test:** `TestCopyOfAKeyedRevocationChangesNoEntry`.
- **Cost:** About 80 bytes in the list for each such request, until the first revocation after 11 minutes. A revocation by release 0.4.0 drops those receipts, and nothing else.
