# Filtered event streams exceeded the memory limit

**Found by** an independent model test of clients and proxies.

**Symptom.** 300 streams with `ref=main` read one event of 70,000 refs. The instance peaked at 325 to 404 MiB under a limit of 256 MiB.

**Cause.** Each filtered stream, and each caller of `events`, encoded the shared page again. That took about five copies of the JSON, and a call reserves three.

**Fix.** A page is encoded once, with the offsets of its events. Each call copies the events that it selects into a buffer of the exact size.

**Test.** `TestSelectionOfASharedPageTakesOneCopy`. It fails if a selection is encoded again.

**Cost.** A page is encoded whole also if its only reader selects little of it. That was not timed.
