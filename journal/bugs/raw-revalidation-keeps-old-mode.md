# A revalidated raw file kept its old mode

- **Found by:** an independent model review of the design.
- **Symptom:** After a commit changed only the mode, a caching client kept `Packlog-Mode: 100644`.
- **Cause:** The ETag is the blob ID, and status 304 had no `Packlog-Mode`.
- **Fix:** Status 304 has the header, which a cache merges into its stored response. The ETag stays, since the OpenAPI description promises that it is the blob ID.
- **Cost:** None.
- **Test:** `TestRevalidationOfARawFileHasItsCurrentMode`.
