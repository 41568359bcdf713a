# A high `GOMEMLIMIT` overrode a lower `--memory-limit`

- **Found by** a reading of the code (a model).
- **Symptom.** With both set, the garbage collector aimed only at `GOMEMLIMIT`, so garbage could take the process past the flag.
- **Cause.** `applyMemoryLimit` left the runtime's limit alone whenever the variable was set.
- **Fix.** The lower of the variable and 7/8 of the flag applies.
- **Test.** `TestRuntimeLimitIsTheLowerOfFlagAndGOMEMLIMIT`.
