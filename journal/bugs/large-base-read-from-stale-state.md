# A thin push was rejected for a large base that the repository had

- **Found by** the core tester (a model).
- **Symptom.** An instance with old state answered "delta base ... is missing" for an edit of a file above 4 MiB. The same request then succeeded.
- **Cause.** The lookup met a collected upload, moved to the current packs and found the base. `openLargeBase` then opened the old packs again.
  The simulation showed the reverse too: the old packs supplied a pruned tree or small blob as if it were a large blob, and the push failed with `hashes to` or `EOF`.
- **Fix.** It reads through the snapshot of the lookup. Confirming the error on fresh state had not been enough, since that indexes again only after a deletion or a pruning.
- **Test.** `TestLargeBaseIsReadFromThePacksInWhichItWasFound`.
- **Cost.** None.
