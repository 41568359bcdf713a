# HAProxy retried pushes on the paused one of two instances

**Found by.** The known tester (a model).

**Symptom.** A fifth of the small pushes waited for 90 s and got 504.

**Cause.** A paused instance fails `/storez` about a second before `/readyz`. With half of the instances in that state HAProxy failed open, to a
backend that never aborts. One of two instances that had lost the store kept it there for good.

**Fix.** While some instance reaches the store, failing open uses a backend that aborts when `/readyz` fails. Status 503 of a draining instance does
not abort. One failed instance of two no longer counts as an outage of the store.

**Test.** `TestHAProxyRetriesAPushWhenHalfOfTheInstancesFail`.

**Cost.** A fourth `server` line for each instance.
