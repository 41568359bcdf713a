# A token under another scheme was anonymous

**Found by** an independent model test of clients.

**Symptom.** With `--anonymous-access write`, a request with `Authorization: token JWT`, or with Basic credentials without a colon, wrote as `anonymous`. The token's limits and subject were ignored.

**Cause.** Only well-formed Basic and Bearer headers were read, and no token meant no credential.

**Fix.** A JWT anywhere in the header is the request's token. A header without one, such as a proxy's `Negotiate`, stays anonymous.

**Test.** `TestTokenLocationsInRequest` and `TestForeignAuthorizationIsAnonymous`.

**Cost.** One regular expression for such a header.
