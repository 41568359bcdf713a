# nginx answered 400 to a long token

**Found by.** A model that was correcting the proxy settings, by comparing limits.

**Symptom.** A token of 8 KiB never reached the instance.

**Cause.** As a Basic credential it takes 11 KB, and nginx allows 8 KiB per header line by default.

**Fix.** The documented settings allow 16 KiB.

**Test.** `TestLongestTokenReachesTheInstanceThroughAProxy`.
