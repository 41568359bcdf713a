# The state cache did not count cached slots

**Found by** a core tester (a model). Ref listings of 1,600 small repositories took an instance with a limit of 256 MiB to 333 MiB.

**Cause.** A repository's estimated size omitted up to 256 KiB of slot frames, and the lists in its metadata.

**Fix.** `EstimateAuxiliarySize` counts them. A proposal that lost its race is released.

**Test.** `TestAuxiliarySizeCountsCachedFrames`.

**Cost.** Fewer such repositories fit the cache.
