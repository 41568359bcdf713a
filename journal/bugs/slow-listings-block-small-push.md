# Slow readers of a large listing blocked small pushes

- **Found by** the third tester of changes (a model). It came with the [reservation for listings](ref-listings-memory.md).
- **Symptom.** Beside 40 slow readers of 60,000 refs, a push of 3 objects had no verdict after 60 s.
- **Cause.** Once the memory of waiting requests was in use, a listing kept working memory of the high priority for as long as its client read.
- **Fix.** Such a listing moves to the spool. Past its tenant's share of that, it gets 503 at once.
- **Test.** `TestListingOfStalledClientMovesToDiskWithoutWaitingMemory`.
- **Cost.** One copy through the disk for each such listing.
