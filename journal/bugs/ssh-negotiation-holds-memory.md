# Stalled SSH negotiations held the working memory

- **Found by** the push tester (a model).
- **Symptom.** 40 SSH clients of protocol v0 that stalled after their wants made other clones fail with 503.
- **Cause.** The session waited for each round of haves with the reservation of the whole fetch.
- **Fix.** A session releases its reservation, and drops the blocks and commits that it has read, before it waits for its client. Each round reserves again.
- **Test.** `TestStalledNegotiationHoldsNoMemoryAndResumes`.
- **Cost.** Each round reads its commits from the shared cache again, as it always did over HTTP.
