# Hundreds of event streams starved the clones of their repository

- **Found by** the third tester of records (a model).
- **Symptom.** With 900 streams and 14 slots a second on one repository, a clone took 29 s, and the streams fell ever further behind.
- **Cause.** Each stream read each slot itself. Once the store's connections were saturated, each lagging stream [reserved](event-page-memory.md) 32 MiB, and clones waited behind those.
- **Fix.** Concurrent requests for the same page share one read and one reservation. Streams poll at the same instants, and so stay in a few groups.
- **Rejected.** Serving the slots from the reader's cache: the feed would then report the events of a slot that the store has lost.
- **Test.** `TestStreamsShareTheirReadsOfSlots`.
- **Cost.** None. Clients that poll `events` at different times still read the slots separately.
