# Three more ways to starve a slow merge

**Found by** developers (models), as the limits of [merge notices](slow-merge-starves-behind-checkpoints.md). In virtual time, each kept a merge from finishing in eight attempts.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| Pushes above 256 KiB reach idle instances | They held an admission when the instance learned of the notice, and so did not yield | A push of a large size class waits for the state that is already being loaded, and yields before its admission. One of a small class releases its admission while it yields. | `TestSlowRequestIsMergedBesideLargePushesThroughIdleInstances` |
| An attempt takes over an hour | Losses were forgotten, and yields ended, after an hour | That bound is 30 days. A yield already ends with the call. | `TestRequestWhoseAttemptsTakeOverAnHourIsMerged` |
| An earlier call left an unexpired notice | It suppressed the next notice for the branch, although no push yielded to it | Only the notice of a running call does that | `TestNoticeOfAnEndedCallDoesNotSuppressTheNextNotice` |

**Cost.** On an idle instance, a push above 1 MiB or 2,000 objects and refs no longer overlaps its indexing with the sync that starts at its arrival; it sends no more requests.
A push to the branch can wait for over an hour if the merge does, and a sync and a listing precede each such push until the notice expires. A loss under another request's notice costs a listing.
