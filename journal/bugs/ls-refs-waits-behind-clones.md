# `ls-refs` waited behind queued clones

- **Found by** the third tester of changes (a model). It came with the [reservation for listings](ref-listings-memory.md).
- **Symptom.** Beside 30 slow clones, `git ls-remote` of 5,000 refs took 44 s.
- **Cause.** A request of protocol v2 has the low priority before its command is known, and the listing reserved with that.
- **Fix.** Listings always reserve with the high priority.
- **Test.** `TestListingOfProtocolV2GoesBeforeClones`.
