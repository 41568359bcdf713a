# Event streams that read old history blocked clones

**Found by** an independent model test of clients and proxies.

**Symptom.** 300 streams began at the start of a busy log of 1,500 slots, one every 0.1 s. At `--memory-limit 256MiB`, a clone got 503 after 50 s.

**Cause.** Each of their pages reserves 32 MiB for about 2 s, and a repository's reads are admitted in order, so the clone waited for all of them. [Shared reads](event-streams-starve-clones.md) help only streams at the same position and state.

**Fix.** Only one such page per repository waits in the queue for memory, and the others wait behind it. A smaller reservation would have helped by a factor of three at most, since 192 concurrent reads need their buffers.

**Test.** `TestOnlyOnePageOfOldEventsWaitsAheadOfOtherReads`. Without the fix, 20 wait.

**Cost.** While many clones wait too, consumers that catch up get one turn per round instead of one each.
