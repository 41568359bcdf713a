# A large merge that kept losing blocked later ones

- **Found by:** the fourth tester of changes (a model).
- **Symptom:** Beside a committer, a one-source call got no answer behind a call with 1,000 sources.
- **Cause:** Since [batches take the oldest request](oldest-merge-request-starved.md), every call built only the one that could not win.
- **Fix:** After such a request has lost by itself, other calls omit it, and its own call stops being the instance's builder.
- **Test:** `TestRequestThatLosesEveryRaceDoesNotBlockLaterCalls`.
