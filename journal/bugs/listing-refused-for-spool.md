# Another tenant's slow clones made advertisements fail

- **Found by** the fifth tester of changes (a model). It came with the [spooling of listings](slow-listings-block-small-push.md).
- **Symptom.** Beside 12 stalled clones in another namespace, 6 of 8 pushes to a repository of 100,000 refs got 503.
- **Cause.** A listing could use only the spare half of the spool, which backlogs fill. It also asked for memory by its size before compression.
- **Fix.** It is charged to its tenant's share of the whole spool, as a push is, and asks for at most its real size.
- **Test.** `TestListingOfStalledClientMovesToDiskWithoutWaitingMemory`, now with half of the spool in use.
