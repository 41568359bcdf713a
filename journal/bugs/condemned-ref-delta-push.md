# A thin pack failed while one of its own delta bases was condemned

- **Found by** the push tester (a model).
- **Symptom.** The push of a deleted branch got "could not complete the push; retry" each time, and the log had "tree entry has a malformed mode".
- **Cause.** A tree in the middle of a chain of reference deltas was taken for an appended base, because the repository had it too. Its delta was then parsed as a tree.
- **Fix.** Only whole entries count as appended bases. The case of a finished pruning is [a second bug](push-refused-for-own-base-after-pruning.md).
- **Test.** `TestThinPackMayHoldItsOwnPrunedDeltaBase`.
- **Cost.** None.
