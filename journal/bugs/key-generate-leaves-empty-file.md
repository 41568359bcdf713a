# A failed `key generate` could not be repeated

**Found by.** The tester of the operator's tools (a model), as a lead.

**How it showed.** On a full disk it left an empty key file, which the next attempt refused to overwrite.

**Cause.** Only a failure of the second file removed the first.

**Fix.** A file whose write fails is removed.

**Test.** `TestFailedKeyGenerationCanBeRepeated`.
