# Prefetched refs were read again if their reply followed the sync

**Found by** an independent check (a model). A test of the prefetch was flaky, and had been given the one order of replies in which it passed. In the other, the advertisement took 2 round trips instead of 1.

**Cause.** Concurrent loads shared a request only if their byte ranges were equal.

**Fix.** A load joins the read in flight of each of its blocks.

**Test.** `TestWritableRefsLoadDuringTheSync`, in both orders.
