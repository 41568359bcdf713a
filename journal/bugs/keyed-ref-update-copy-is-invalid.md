# The copy of an applied ref update got 400 in a repository of another object format

**Found by** an independent model test of SHA-256 repositories.

**Symptom.** A SHA-256 repository took the name of a SHA-1 one. The copy of a keyed `POST R/refs` then got 400, which says that nothing was applied.

**Cause.** The IDs are parsed in the current format, and that error skipped the lookup of the key.

**Fix.** Ref updates and commits pass every error that depends on the state through one function, which looks the key up.

**Test.** `TestCopyIsNotInvalidInARepositoryOfAnotherObjectFormat`.

**Cost.** A lookup of the key for a keyed write that is invalid on the current state.
