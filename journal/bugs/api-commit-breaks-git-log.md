# An API commit made git log fail

- **Found by:** the clients tester (a model).
- **Symptom:** After a commit dated `1969-12-31T19:00:00-05:00`, `git log` exited with 128 in every clone.
- **Cause:** Only the Unix time was checked. Git also cannot show a local time before 1970.
- **Fix:** That gets status 400 too.
- **Test:** `TestLocalTimeBefore1970IsRefused`.
