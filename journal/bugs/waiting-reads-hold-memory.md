# Reads that waited for memory held their commit graphs

- **Found by** an independent model test of hangs and memory.
- **Symptom.** 64 concurrent `commits?exclude=` over 50,000 commits took 360 MiB under a limit of 256 MiB, although one fits.
- **Cause.** To grow its reservation, a call released it and waited, in the middle of its walk. So did blame, comparisons and searches.
- **Fix.** A read grows its reservation if that needs no wait. Otherwise it returns to its handler, waits there, and starts again with at least twice the memory.
  A diff with renames reserves for all its files before its first byte. Any other diff holds only 512 changes when it waits after that.
- **Rejected.** Keeping the reservation during the wait, which deadlocks.
- **Cost.** Under contention for memory, a large read repeats its first part a few times.
- **Test.** `TestReadHoldsNoCommitGraphWhileItWaitsForMemory`.
