# Several throttled repositories blocked all others behind HAProxy (partly open)

**Found by** a model that read [the fix for one such repository](haproxy-queue-blocks-other-repositories.md). With mock instances and scaled limits, four repositories with waiting clients blocked a fifth.

**Cause.** Once `overflow` is full, each further repository takes eight ninths of the free connections of `retrying`. Of 700, that leaves 78, 9, 1 and 0.

**First fix.** `retrying` got 80 more connections, which only the first two requests of a repository may use. About 45 such repositories still filled it, and a third concurrent request waited in `overflow`.
With the shipped limits and 140 repositories of 20 waiting clients, another's burst had not arrived after 2 minutes.

**Second fix.** The limits reserved connections for 6,800 clients even when far fewer were connected. The backend `spare` uses that remainder, and has no queue. It takes the first two requests of a repository
while clients and spare attempts number under 7,300. It also takes a burst, out of 600 connections, if at least half of the repository's active requests arrived in the last 2 s. A throttled repository soon fails that condition, and leaves them to others.

**Rejected on paper.** Bypassing a full `retrying` never blocks, but a healthy burst over many repositories would lose its retries.

**Cost.** Spare attempts count toward the global `maxconn`, which the file descriptors limit. Above about 600 of them, or 100 if `queued` is full, a balancer accepts that many fewer clients: at worst about 4,700,
when thousands of repositories have waiting requests. Those clients used to wait in HAProxy's queue. Bursts of 10,000 requests of 1.5 s, over 1,000 and 10,000 repositories, had no failure.

**What remains.** A repository whose clients all arrive within 4 s looks like a healthy burst. Several of those use up the 600 until their requests end, and another's third concurrent request then waits.
With the shipped limits, all 20 requests of a burst arrived beside 8 repositories with 400 sudden clients each, and 5 beside 10 with 600 each.

**Failed attempt** at that remainder: spare connections for every repository, as long as clients leave any free. The 10 repositories then reached the global limit, and none of the 20 requests arrived.

**Test.** `TestHAProxyForwardsRequestsBesideHundredsOfStalledRepositories`. `TestHAProxyServesAnotherRepositoryAfterSeveralHaveUsedTheSharedConnections` runs without `spare`, as on a full balancer.
`TestHAProxyForwardsABurstBesideRepositoriesThatStallAtOnce` is an expected failure.
