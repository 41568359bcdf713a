# The warning about an unwritable cache was not JSON

**Found by** the fleet tester (a model).

**Symptom.** It was a line of text in the JSON log, and ignored `--log-level`.

**Cause.** The disk cache, like the report of a failed prefetch, uses the default logger, which `serve` did not set.

**Fix.** `serve` makes its logger the default.

**Test.** `TestDefaultLoggerFollowsLoggingFlags`.
