# Idle event streams blocked reads of uncached repositories

- **Found by** the seventh tester of changes (a model).
- **Symptom.** At 256 MiB, with about 50 streams on repositories of 10,000 refs, `ls-remote` of another such repository got 503, and the API did not answer.
- **Cause.** [The bound on states](cold-states-memory.md) at first charged a state for as long as a request held it, to the share for which loads wait.
- **Fix.** The charge ends a second after the load. A stream, which has no end, is refused once the refs in use exceed 9/32 of the limit.
- **Test.** `TestLongRequestBlocksNoLoad`, `TestEventStreamIsRefusedWithoutMemoryForItsRefs`.
- **What that left.** The refs that slow clients hold were uncharged again, until they got [a share of their own](refs-of-slow-clients-memory.md).
