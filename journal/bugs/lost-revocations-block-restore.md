# A lost list of revocations blocked every restore

**Found by** an independent model test of backups.

**How it showed.** No restore finished, although the original bucket's list was readable.

**Cause.** The restore returned at the first list that it could not read. All snapshots since the last revocation share that blob, and `create` never checked it.

**Fix.** The restore merges the lists that it can read, reports the loss, and finishes. `create` reads the blob, and writes it again if it is lost.
A damaged list in the bucket had likewise failed every `create`. The snapshot now keeps the last captured list, and reports that.

**Cost.** One GET per snapshot.

**Test.** `TestLostListOfRevocationsIsReportedAndReplacedByTheOthers`, `TestDamagedListOfRevocationsInTheStoreStopsNoSnapshot`.
