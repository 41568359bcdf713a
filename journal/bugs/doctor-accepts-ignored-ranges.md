# `doctor` passed a store that ignores ranges

**Found by** an operator tester (a model). Behind a proxy that removes the `Range` header, `doctor` printed `ok` for ranged reads.

**Cause.** The S3 client slices a whole object to the requested range, so the check got the right bytes.

**Fix.** The check's reads require a `Content-Range` header. Servers still accept whole objects.

**Test.** `TestStoreThatIgnoresRangesFailsTheReadCheck`, `TestIgnoredRangeFailsAReadThatRequiresRangeSupport`.

**Cost.** None.
