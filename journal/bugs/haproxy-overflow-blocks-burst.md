# A full overflow queue of HAProxy delayed the burst of another repository

**Found by** an independent model test of [the previous fix](haproxy-queue-blocks-other-repositories.md), which had caused it.

**Symptom.** While 1,500 clients waited for a throttled repository, 150 of 500 pushes to another one waited 90 s.

**Cause.** The throttled repository held all of `overflow`. The other one was sent to that queue after 350 requests, although as many connections stayed free.

**Fix.** While `overflow` is full, a repository with up to 700 requests stays in `retrying` until an eighth of its count is free.

**Test.** `TestHAProxyForwardsABurstBesideARepositoryThatFillsTheOverflow`.

**Cost.** About five repositories with hundreds of waiting clients each can fill `retrying`, where it took about ten.
