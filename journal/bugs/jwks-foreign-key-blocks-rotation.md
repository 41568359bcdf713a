# A key of another type stopped key rotation

**Found by.** An independent model test of cases that other git servers have published.

**How it showed.** With an RSA key that had `"kid": 1` in the set, every refresh failed. A removed Ed25519 key stayed valid, and `serve` did not start.

**Cause.** The members of every key were decoded as strings before its type was checked.

**Fix.** Only `kty`, `crv` and `use` are compared, whatever their JSON types, and `x` is decoded only for an Ed25519 signature key.
Skipping an Ed25519 key with an invalid `x` was tried too, and dropped: a damaged document would then remove a working key.

**Test.** `TestJWKSIgnoresOtherKeysOfAnyForm`.

**Cost.** None.
