# An import with git 2.30 refused a dangling symbolic ref

- **Found by:** the third clients tester (a model).
- **Symptom:** After the upstream had renamed its default branch, the import of a clone failed with `git cannot read the ref "refs/remotes/origin/HEAD"`.
- **Cause:** That version prints `ignoring broken ref` for a dangling symbolic ref too, and the import took every such warning for damage.
- **Fix:** Each warning is checked with `git symbolic-ref`. A damaged target is still refused.
- **Test:** `TestWarningForADanglingSymbolicRefIsIgnored`.
