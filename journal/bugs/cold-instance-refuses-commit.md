# A cold instance refused a commit that a warm one accepted

- **Found by** an independent model test of hangs and memory.
- **Symptom.** An API commit of 16 MiB under a limit of 256 MiB got 413, and 201 after any read.
- **Cause.** The estimate for reading an unknown repository, 48 MiB, was added to the memory of the body as if it were a requirement.
- **Fix.** Only the body can cause the refusal. The estimate takes what remains.
- **Test.** `TestColdInstanceAcceptsTheCommitsOfAWarmOne`.
- **Cost.** Beside such a body, the read of an unknown repository reserves less than its estimate.
