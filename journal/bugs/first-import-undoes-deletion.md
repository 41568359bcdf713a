# A first import created a repository again after its deletion

**Found by.** The operator tester (a model).

**How it showed.** While a first import wrote its pack, the repository was imported, pushed to and deleted. The import then succeeded, and a restore
got 409.

**Cause.** `ingest.Request.ObservedSlot` takes 0 for "none", and 0 is also the slot of a name without a log.

**Fix.** The import uses `LimitObservedSlot`, as an SSH push does. The other callers pass slots of existing repositories, which are never 0.

**Test.** `TestFirstImportFollowsACreationButNoDeletion`.

**Notes.** A first version also applied the limit to the later change of the default branch, which then failed.
