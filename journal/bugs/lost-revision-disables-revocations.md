# The loss of an old revision disabled every revocation

**Found by.** The third operator tester (a model).

**How it showed.** Of three revisions of the list, the first was deleted. A restarted instance accepted all three revoked tokens. The next
`token revoke` exited with 0, but wrote revision 1 again, which no instance applied.

**Cause.** An absent successor counted as proof of the newest revision, also for revision 0.

**Fix.** Every read starts at the newest listed revision, and ends at an absent successor. A refresh lists in parallel with its two GETs. It waits
at most 2 s for that listing, so that a store with slow listings does not stop authentication. The first read and `token revoke` require it.

**Test.** `TestLossOfSupersededRevisionsHidesNoEntry`, for every set of lost revisions and every revision that an instance may hold.
`TestBusyCacheDoesNotWaitForAStalledListing` and `TestFirstReadAndWriteFailWithoutAListing`.

**Cost.** One LIST per 6 s and busy instance, or $0.07 a day on S3. An idle instance's first request after a revocation waits one round trip more.
Otherwise it waits one round trip, as before (`TestIdleCacheWaitsOneRoundTripForAnUnchangedList`), but for the slower of the LIST and the GETs. Without that wait,
it would accept a revoked token once after the loss of a revision.
