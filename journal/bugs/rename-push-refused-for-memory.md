# A push that renames 400,000 files was refused at a limit of 256 MiB

- **Found by** the third tester of changes (a model).
- **Symptom.** `request too large for this server`, for a push that had fitted before [references were charged](push-references-memory.md).
- **Cause.** Each reference was charged 256 bytes, half of them for one lookup of all references at once.
- **Fix.** References are looked up in batches of 16,384, and charged 128 bytes.
- **Test.** `TestPushReservesMemoryForItsReferences` and `TestPushWithManyStoredReferencesIsAccepted`.
- **Cost.** A push with more references than one batch may take more round trips.
