# A damaged log of a former name prevented a deletion

**Found by** the second tester of changes (a model).

**Symptom.** An intact renamed repository could not be deleted after one bit of its former name's log had flipped. No release had
this bug.

**Cause.** A deletion [first finishes the incoming rename](resumed-rename-destroys-repository.md), and returned every error of
that read.

**Fix.** It ignores a damaged log, as does collection's check for lost pins.

**Test.** `TestDamagedLogOfAFormerNameDoesNotPreventADeletion`.

**Cost.** None.
