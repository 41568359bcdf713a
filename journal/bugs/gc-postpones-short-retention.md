# `gc` postponed a server's short retention

**Found by** the collect tester (a model).

**Symptom.** With servers on `--retention 1d`, a deleted repository was still stored 10 days after a `gc NAME` without flags.

**Cause.** Only longer periods were recorded, so `gc` replaced the due marker with one for 14 days.

**Fix.** Servers also record a shorter retention. It is no default for `gc`, which instead writes a marker that is due at once, so
that a sweep computes the time. A sentinel key under `periods/` also lets a reader confirm an empty listing, which MinIO returns
at its limit of open files.

**Test.** `TestCommandDoesNotPostponeTheShorterRetentionOfAServer` and `TestEmptyListingDoesNotShortenTheRetention`.

**What failed.** Keeping the markers that are not yet due misses a `gc` that runs before the first sweep.

**Cost.** One more visit after such a `gc`.
