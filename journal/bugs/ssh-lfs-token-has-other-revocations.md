# A Git LFS token from SSH was not revoked with its key

**Found by.** An independent model review of the design.

**How it showed.** After `token revoke --namespace globex`, the token of a key for `acme/*,globex/*` kept its access to `acme/app` for an hour.
A key for `*`, which that revocation spares, permanently lost Git LFS in `globex`.

**Cause.** The token had only the one repository as its pattern, and the check derives namespaces from the patterns.

**Fix.** `deriveGrant` narrows both that token and a transfer credential, and keeps the namespaces of the original. The token carries their hashes in `jti`.
A new claim would have made the instances of 0.4.0 refuse it during an upgrade.

**Cost.** The token grows with the key's namespaces: see [the regression](ssh-lfs-token-exceeds-its-limit.md).

**Test.** `TestDerivedCredentialIsRevokedExactlyWithItsOrigin`.
