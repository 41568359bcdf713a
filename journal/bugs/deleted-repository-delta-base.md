# A thin push read file names of a deleted repository

- **Found by** the push tester (a model).
- **Symptom.** A token issued 20 s after a deletion got a file name of the former repository, in the error for a tree that its delta had copied.
- **Cause.** Thin bases come from cached state of any age. Only rejections were confirmed on fresh state, and not the errors of indexing.
  The rejection of a valid delta also differed from that of an instance which had seen the deletion, and so revealed that the base had existed.
- **Fix.** After an indexing error that follows a read of bases, the push reads fresh state. If a deletion or pruning came between, the pack is indexed again.
  The same happens when a later validation finds a base absent. So every instance gives the same answer, `missing necessary objects`.
- **Test.** `TestOutdatedInstanceTakesNoDeltaBaseFromADeletedRepository` now requires the exact rejection of a current instance, for three kinds of delta.
- **Cost.** One round trip for a refused thin pack. A thin push over SSH keeps its first temporary file until its verdict.
