# A Git LFS push failed if a rename preceded its verification

- **Found by:** a tester (a model) who reviewed the preceding fixes.
- **Symptom:** `objects/verify` got 404 three times, and the push exited with 1.
- **Cause:** Only the batch endpoint followed a rename.
- **Fix:** `objects/verify` follows it too, if the token covers both names; a transfer credential stays limited to its object.
  `locks/verify` had the same mistake, and stored its marker under the former name.
- **Test:** `TestLFSVerificationFollowsARenameWithATokenForBothNames`, `TestPushToAFormerNameRequiresItsLFSObjects`.
