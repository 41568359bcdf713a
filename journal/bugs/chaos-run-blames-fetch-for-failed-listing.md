# The chaos run failed if its own control listing met a faulty instance

**Found by** `TestHistoryUnderFaultsIsValid`, which failed once on MinIO.

**Symptom.** No fault explained a fetch with the outcome unknown and the error `not our ref`, in the repository that is collected with zero retention.

**Cause.** A fetch there may fail if its commit is no longer a tip, which the client checks with one listing on the least loaded instance. That is often a killed one.
A failed listing made the outcome unknown, and no fault can explain that error. Only this path gives that error the outcome unknown. Whether the commit was still a tip in that run is not known.

**Fix.** The client lists the refs on every instance until one answers. A commit that is still a tip is a violation, as before, and so is the lack of any answer.

**Test.** `TestPurgedFetchIsClassifiedWhileInstancesFail`.

**Cost.** None in the product.
