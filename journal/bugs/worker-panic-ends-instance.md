# A panic in a worker ended the instance

- **Found by** a reading of the code (by a model).
- **Symptom.** No input is known to cause one. The [first attempt](repack-loops-on-large-file.md) at another fix did, and each instance that took the repack over would have ended.
- **Cause.** Only the goroutines of HTTP and SSH requests recovered.
- **Fix.** `panicguard.Wrap` turns a panic into the job's error, with the stack trace. It covers background merges, clone packs, and the workers that index, load, compare, repack and encode.
  The tasks of `repolog` are not covered: their state is shared, and a restart is the safe answer.
- **Test.** `TestPanicOfIndexWorkerFailsOnePack`, `TestPanicOfReadWorkerFailsOneRead` and `TestPanicFailsOneBackgroundMerge`.
- **Cost.** None.
