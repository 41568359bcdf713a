# An SSH session outlived its key

**Found by.** The push tester (a model).

**How it showed.** An open session in protocol v2 fetched a commit that was pushed 15 s after its key's removal.

**Cause.** The check before each write covered revocation, but not the key files.

**Fix.** That check also looks the key, or a certificate's authority, up again once a second. A repeated option in `authorized_keys`, of which the
last silently won, is now an error.

**Test.** `TestOpenSSHSessionEndsWithItsKey` and `TestInvalidAuthorizedKeysNameTheLine`.
