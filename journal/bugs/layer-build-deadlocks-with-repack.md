# A layer build and a repack could wait for each other

**Found by** an independent check (a model). It was found by reading, and never seen in a run.

**Cause.** The layer build held memory while it waited for disk space. A repack takes them in the other order, and either may need a whole share.

**Fix.** The layer build releases its memory for that wait.

**Test.** `TestBuildHoldsNoMemoryWhileItWaitsForDiskSpace`.
