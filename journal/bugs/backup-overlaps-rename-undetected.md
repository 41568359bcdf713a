# A backup that overlapped a rename lost the repository

**Found by** the operator tester (a model).

**Symptom.** The backup held the redirect without the new name's log. `verify` passed, neither name was listed, and collection
deleted the packs.

**Cause.** A backup copies each log at another time. Collection took the rename's pin for that of a crashed fork, although it was
the last copy. In the opposite order, a fork or renamed repository has no pin, and its source assigns the same ID to a later pin,
which the holder would release.

**Fix.** Collection never releases the pin of an ended rename whose target's log lacks the creation. It creates the target again
from the pinned state, as does any request to the old name. Until then `repo list` shows the old name as `frozen`, and `verify`
reports `pin`. If the new name is taken, the pin stays and `gc` says so. A repository whose ancestor lacks its pin copies the
inherited packs and Git LFS objects at its first collection, and a pin is released only by its holder. A frozen source without the
pin is unfrozen, not redirected.

**Test.** `TestBackupThatOverlapsARenameKeepsTheRepository` truncates both logs at every pair of slots. The other tests of
`backup_overlap_test.go` cover listing, `verify`, a taken name and a reused pin ID.

**What failed.** No order of copying gives a consistent cut, because each log of a rename depends on the other. A new pin in the
source does not help either: the holder may have inherited packs that the source's restored log never had.

**Cost.** While the announcement of a fork's creation exists, each collection of it reads the logs of its ancestors. A repository
without a pin stores its inherited objects again.
