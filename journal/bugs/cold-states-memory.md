# Requests for hundreds of uncached repositories exceeded the memory limit

- **Found by** the developer (a model) who fixed [the listings](ref-listings-memory.md).
- **Symptom.** One request each for 600 forks of 16,000 refs took an instance with a limit of 256 MiB to 476-642 MiB, by listings, fetches, pushes, the API or Git LFS.
- **Cause.** Two. Nothing bounded the states that were being loaded, or that requests held after their eviction. And each cached pack plan kept its repository's state in memory.
- **Fix.** A read of an uncached repository needs 4 MiB of a new share of the limit, until [a second after the load](event-streams-block-cold-reads.md). If that is not free, one listing tells
  whether the state is large, and only then does the read wait. A plan refers to its repository weakly. The same loads now peak at 148-235 MiB.
- **What failed.** [A reservation of working memory](cold-listings-starve-clones.md) for every cold request. And with only the new share, fetches still reached 614 MiB, which showed the second cause.
- **Test.** `TestColdStateIsLoadedOnlyWithMemory`, `TestOnlyLargeColdStatesWaitForMemory`, `TestObjectSourceDoesNotKeepEvictedRepositoryInMemory`.
- **Cost.** One more LIST and round trip for each cold read beyond 32 at once per GiB of the limit.
