# `namespace purge` advised the destruction of a newer repository

**Found by** an independent model test of the operator's commands, as a lead.

**Symptom.** During the command's wait, a name was used again, and that repository was renamed to another namespace and deleted. The output named it as a holder, with a command that destroys it.

**Cause.** A name counted as in use only with an existing or restorable repository, not with a redirect.

**Fix.** A redirect of a repository that is newer than the command counts too, so the name is reported as in use and left unchanged.

**Test.** `TestPurgeAdvisesNothingAgainstARepositoryThatPassedThroughItsNameDuringTheWait`.

**Cost.** None.
