# A fetch was refused for the memory of an optional delta

- **Found by** the fetch tester (a model).
- **Symptom.** With `--memory-limit 256MiB`, every fetch of a change to a 30 MiB file was refused after a repack.
- **Cause.** The planner chose new deltas for objects of up to 64 MiB, at four times their size, whatever the limit.
- **Fix.** That size follows from what one request may reserve. A larger object is copied, or compressed through temporary files.
- **Test.** `TestOptionalDeltaStaysWithinMemoryLimit`.
- **Cost.** No new delta above 8 MiB at a limit of 256 MiB, or above 40 MiB at 512 MiB.
