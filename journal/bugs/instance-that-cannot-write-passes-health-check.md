# An instance that could read but not write passed its health check

**Found by** a model that read the monitor during a test of store faults. HAProxy's hash kept sending such an instance the same repositories, whose pushes all failed.

**Cause.** Any answer proved that the store was reachable, and the check's own request was a GET.

**Fix.** After a failed write, each check also starts a PUT of 16 KiB below `probe/`, at most twice a second. Four failed ones, without a successful or throttled write between them, fail `/storez` until a write succeeds.

**Second fix.** An independent model test found that the 412 of the [check of put-if-absent](store-stops-enforcing-conditions.md) counted as such a write, twice a second, so 36 of 75 pushes still failed.
A 412 or 409 now proves nothing.

**Rejected.** Counting the clients' failed writes. One locked key, or one repository's denied prefix, would then remove every instance that it reaches, and a removed instance would never learn of its recovery.

**Cost.** A PUT and a DELETE after a failed write that no successful one follows before the next check, and 2 PUTs a second while writes fail. If the whole store refuses writes, instances fail the check as pushes reach them,
until half have and HAProxy ignores it. An idle instance learns of the fault only from its first write, 2 s later if writes fail at once and 12 s later if they time out.

**Test.** `TestWriteThatStoresNothingDoesNotHideFailingWrites`, `TestInstanceWhoseWritesFailIsUnhealthyUntilTheyRecover`, `TestWriteFailureThatIsNotTheInstancesFailsNoCheck`.
