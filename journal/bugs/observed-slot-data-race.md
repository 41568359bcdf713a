# A timer read the observed slot while `Submit` changed it

**Found by.** A reviewer of the tests (a model).

**How it showed.** The race detector reported it at random in `TestPausedImportDoesNotOverrideNewerDefaultBranch`.

**Cause.** `Observation.Submit` reassigned a variable that its timer's function had captured.

**Fix.** The later value has its own variable.

**Test.** The same test, repeated under `-race`.
