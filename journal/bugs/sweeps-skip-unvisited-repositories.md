# Sweeps skipped repositories that they had never visited

**Found by** the tester of known issues (a model).

**Symptom.** After 7 days without a sweep, most quiet repositories were still unsettled 20 sweeps later.

**Cause.** The backoff for pinned uploads took the age of the uploads for the number of earlier visits.

**Fix.** It applies only to a repository that was already quiet at the second last sweep that ran, which the claims under
`sweeps/` show. Its step is at least one interval.

**Test.** `TestFirstSweepAfterAnOutageVisitsEveryQuietRepository`. `TestSweepsVisitPinnedUploadsLessOftenEachHour` checks that the
backoff remains.

**Cost.** One listing of `sweeps/` per page that has a repository in backoff.
