# A restore-ref that changed nothing applied again

**Found by.** The api tester (a model).

**Symptom.** Pushes to other refs alone displaced its key, and a copy rolled back a later commit.

**Cause.** An update to the same value leaves no fingerprint in its ref.

**Fix.** [The search by request ID](displaced-key-applies-twice.md) ignores fingerprints for `restore-ref` and for a push that moves no ref. The
rejection "did not exist after slot" is now recorded like the others.

**Test.** `TestDisplacedCopyIsNeitherAppliedNorRejected`, "restore-ref, no change".

**Rejected or wrong.** Writing a fingerprint there would change how released slots are applied.
