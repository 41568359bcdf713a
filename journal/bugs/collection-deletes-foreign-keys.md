# Collection deleted another program's keys

**Found by** the second operator tester (a model).

**Symptom.** A sweep deleted `derived/2026/01/log/report.csv`, which another program had stored under the same prefix.

**Cause.** `ParseDerivedKey` checked only the fourth component. The deletion of a Git LFS prefix likewise took every key under it.

**Fix.** A derived key needs a valid repository name and the name syntax of its kind, and a Git LFS key a SHA-256.

**Test.** `TestCollectionKeepsTheKeysOfOtherPrograms`. Two older tests used derived keys that packlog never writes, and now use
real ones.

**Cost.** None.
