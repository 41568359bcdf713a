# An instance ignored a revocation list that reused a number

**Found by.** The second operator tester (a model).

**How it showed.** The operator deleted a damaged revision, as the error advised, and revoked another token. A running instance accepted that token
indefinitely.

**Cause.** An instance read only the successor of the revision that it held.

**Fix.** Each refresh also reads the gzip trailer of that revision. If it differs or is gone, the instance loads the list again, and keeps applying
the lost entries. A listing is now only a lower bound of the newest revision, since MinIO may omit keys.

**Test.** `TestCacheAppliesARevisionThatReusesTheNumberOfALostOne` and `TestListingThatOmitsTheNewestRevisionHidesNoEntry`.

**Notes.** It costs a busy instance one more GET per 6 s, in parallel, once anything has been revoked.
