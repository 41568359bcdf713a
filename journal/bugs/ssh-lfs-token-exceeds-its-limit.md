# Git LFS over SSH failed for a key with 300 namespaces

- **Found by:** an independent model test of the fixes to token limits.
- **Symptom:** `git-lfs-authenticate` gave "internal error". Release 0.4.0 answered.
- **Cause:** [An earlier fix](ssh-lfs-token-has-other-revocations.md) put every namespace of the key into the token, which exceeded 8 KiB.
- **Fix:** The token has a hash of 7 characters for each, and the check compares those with the revoked namespaces. A collision (42 bits) can only revoke a token.
  Above about 800 namespaces the client gets an error that names the limit.
- **Test:** `TestLFSTokenCoversHundredsOfNamespaces`.
- **Cost:** Each request with such a token scans the revocation list. Release 0.4.0 had no limit on the namespaces.
