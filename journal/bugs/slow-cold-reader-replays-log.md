# A slow cold reader replayed the whole log

**Found by** an independent model test of the log. Beside a continuous sole writer, an instance with a latency of 0.5 s read from slot 75 of 2,500, and had no answer after 40 round trips.

**Cause.** A delta is deleted 16 slots after it was written, so each listed one was gone when the reader requested it. After four listings, it replayed from `latest`, which such a writer does not renew.

**Fix.** From its second listing on, the reader also requests the deltas of the next 256 slots, whose keys are predictable.

**Not built.** Renewing `latest` periodically would cost a new ref table each time on a repository with many refs. Keeping deltas by age would overflow the page of the log's listing.

**Cost.** 31 GETs, only after a listed checkpoint was absent.

**Test.** `TestSlowColdReaderSyncsBesideAFastWriter`.
