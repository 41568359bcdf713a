# Concurrent pushes exceeded `--max-refs` if two patterns shared a prefix

**Found by** an independent check (a model). With a limit of 600, eight pushes left 605 refs.

**Cause.** The log reads at most 1,000 refs for a push, and read each ref once for every pattern with its prefix.

**Fix.** It scans disjoint prefixes.

**Test.** `TestConcurrentPushesFillTheRefQuotaExactly`.
