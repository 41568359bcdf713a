# Listings of uncached repositories starved clones

- **Found by** the fifth tester of changes (a model).
- **Symptom.** With 256 MiB, 100 clients that polled absent repositories made a clone fail with 503. In a store outage, listings took up to 73 s to fail.
- **Cause.** To bound [concurrent loads of checkpoints](ref-listings-memory.md), each such request reserved 4 MiB with the high priority, and held it during its store requests.
- **Fix.** That reservation is undone. Only a state that proves large is charged, after its load.
- **Test.** `TestListingOfAbsentRepositoryNeedsNoMemory`.
- **Later.** Concurrent loads got [a bound of their own](cold-states-memory.md).
