# A restored Git LFS object was never collected

- **Found by** a tester of changes (a model).
- **Symptom.** A creation or rename, and then an upload, fell between the two backup commands. After the restore, no sweep or purge deleted that object.
- **Cause.** Collection skipped a name without a log, and every prefix of a slot after the last creation, which a concurrent creation may own.
- **Fix.** After the grace period, fences advance the log past that slot. If no creation took it, and no relative's state protects the prefix, it is deleted.
- **Test.** `TestLargeObjectOfALostCreationStaysOnlyForAFork`.
- **Limits (from the code).** Under a name that still holds its first repository, the prefix is found only after that one's deletion. If a fork kept it, `gc NAME` may be needed afterwards.
- **Cost.** One LIST in the collection of a name without a log.
