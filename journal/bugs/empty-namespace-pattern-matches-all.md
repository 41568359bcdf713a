# The repository pattern `/*` covered every tenant

**Found by.** An independent model test of access control.

**How it showed.** A token or an SSH key for `"$TENANT/*"` with an empty variable read and deleted the repositories of every namespace, and revoked their tokens.

**Cause.** Slashes were trimmed before the syntax check, so `/*` and `*/` became `*`.

**Fix.** A pattern that has a slash never becomes `*`. The same function checks `token create`, the claim of every presented token, certificates and authorized keys,
so a credential that holds `/*` is refused from the upgrade on.

**Cost.** `token create` of 0.4.0 signed the normalized pattern. Such a token holds `*`, and equals a legitimate one in every claim. No server can tell the two apart,
so only a revocation or a new key ends it before its expiry.

**Test.** `TestRepositoryPatternWithAnEmptyComponentIsRefused`.

**Why earlier tokens cannot be covered.** Release 0.4.0 was run with `/*` and with `*`. The claims differ only in the random `jti`, and signing writes nothing to the bucket. So a server
that refuses one refuses every token of that release for all repositories, which must keep working. `TestTokenThatRelease040SignedForAnEmptyNamespaceIsRefused` is expected to fail.
