# A repeated restore mixed its slots with those of a new repository

**Found by** an independent model test of the operator's tools, by reading.

**How it showed.** A restore had omitted a repository whose blobs the backup's store could not read. During its repetition, `repo create` took that name. The log got slot 1 from that command and the others from the snapshot, and the restore exited with 0.

**Cause.** The repetition compared slot 1 only before it copied the files, and took any existing slot for another worker's.

**Fix.** A repetition writes slot 1 before the others, compares every slot that exists, and reports a difference.

**Rejected.** Deleting `restore/finished` for the repetition, so that commands refuse the prefix. After a kill and a prune of the snapshot, they would refuse it for good.

**Wrong guess.** That a collection before the repetition could release the pin of an omitted fork unnoticed. It first fences the fork's log, so the repetition reports that name.

**Cost.** In a repetition only: one more round trip for each log, and a GET for each slot that exists.

**Tests.** `TestRepeatedRestoreWritesNoSlotToALogThatACommandCreatesMeanwhile`, `TestRepeatedRestoreReportsAForkWhosePinACollectionHasReleased`.
