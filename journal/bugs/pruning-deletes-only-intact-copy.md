# A pruning deleted the only intact copy of a reachable object

- **Found by** the fifteenth tester of changes (a model).
- **Symptom.** A blob was corrupted, and was pushed again with a commit that was then amended. Clones worked until the next pruning, and never after it.
- **Cause.** A pruning did not copy an object that the index of a remaining pack listed. It reads no blob, so it did not see the damage.
- **Fix.** Only a copy in a newer pack replaces that of an input. A damaged pack cannot be merged, so the repeated push and its merges are always newer.
  The packs that an interrupted pruning has staged are newer too, so it still resumes.
- **Rejected.** Reading the remaining copy: the cache of a warm instance would hide the damage.
- **Test.** `TestPruningKeepsTheCopyThatReplacedADamagedObject`.
- **Cost.** A pruning also copies the reachable bases that completed its thin packs. The next merge with the older pack removes them.
