# A fetch from a fork of a fresh import resent its history

- **Found by:** an independent model test of imports.
- **Symptom:** A fetch of 5 objects had 20 MB, against 519 bytes from git.
- **Cause:** The range walk ended once only commits with a generation number were queued, assuming that their ancestors have one too. Those in a pack that a fork inherited before its repack do not.
- **Fix:** If an unoptimized pack is older than an optimized one, the walk continues while a commit of the client is newer than such a candidate. Without the first condition, any push of a commit with an old date would have lengthened the walk in every repository.
- **Cost:** In such a fork, a fetch may walk the commits since the oldest one that it selects.
- **Test:** `TestFetchOmitsHistoryWithoutGenerationsBelowASegment`.
