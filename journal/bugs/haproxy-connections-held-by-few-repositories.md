# Five throttled repositories blocked all others behind HAProxy

**Found by** a model that read [the fix for one such repository](haproxy-queue-blocks-other-repositories.md). With mock instances and scaled limits, four repositories with waiting clients blocked a fifth.

**Cause.** Once `overflow` is full, each further repository takes eight ninths of the free connections of `retrying`. Of 700, that leaves 78, 9, 1 and 0.

**Fix.** `retrying` has 80 more connections, which only the first two requests of a repository may use. It now takes about 45 such repositories to fill it.

**Rejected.** Bypassing a full `retrying` never blocks, but a healthy burst over many repositories would lose its retries.

**Cost.** None: the sum of the limits stays below the global one. Beside several throttled repositories, another's third concurrent request still waits in `overflow`.

**Test.** `TestHAProxyServesAnotherRepositoryAfterSeveralHaveUsedTheSharedConnections`.
