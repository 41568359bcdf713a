# A token with a far expiry could not be revoked

**Found by.** The push tester (a model).

**How it showed.** `token revoke` exited with 1 for an `exp` at the end of the year 9999, or in milliseconds.

**Cause.** RFC 3339 cannot encode the entry's expiry.

**Fix.** Such a token is revoked forever. Two related leads are fixed too: an `nbf` that overflowed to the past is refused, and standard input may
have a byte order mark.

**Test.** `TestRevokeTakesAnyExpiryAndAByteOrderMark` and `TestTokenThatIsNeverValidIsRefused`.
