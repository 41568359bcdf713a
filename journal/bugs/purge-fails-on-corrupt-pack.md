# `purge --all-unreachable` failed on a pack that MinIO cannot read

**Found by** an independent model review of an earlier fix, and by a model test of the operator's commands on MinIO, with one inverted byte in a pack.

**Symptom.** The purge exited with 1 and kept the pack, while its documented equivalent, `gc` with zero periods, removed it after 8 minutes. `namespace purge` failed likewise for a repository with a fork or a former name.

**Cause.** Only `gc` let its run treat such a pack as damaged. Each of its steps then waited a whole retry period for the same key.

**Fix.** `purge --all-unreachable`, `purge --deletion` and the namespace commands do too. After the first retry period, a read of that key gives up after about a second.
`purge --object` was tried with it and still fails, rightly: the pack may hold a former ref value that it must keep.

**Test.** `TestPurgeOfAllUnreachableObjectsMayDropACorruptPack`, `TestPurgeWaitsOnlyOnceForAPackWhoseReadsTheStoreFails`.

**Cost.** A pack whose reads alone fail for a minute counts as damaged in those commands, so a purge with relatives may then be unverified.
