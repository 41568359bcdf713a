# Three huge repositories gave other tenants' event streams 503

**Found by** a review of [the charge for refs in use](refs-of-slow-clients-memory.md) (by a model), and reproduced in a test. It is a regression of that change.

**Symptom.** While three repositories with refs of an eighth of `--memory-limit` each had running requests, an event stream of another namespace's repository with 1,100 refs got 503.

**Cause.** Streams are refused above 9/32 of the limit. The charge of one repository had risen from 1/32 to 1/8. Loads of other namespaces ignore that added part, because it yields to them, but streams counted it.

**Fix.** For a namespace that holds at most 1/16 of the limit, a stream counts each repository with at most 1/32, as before. Heavier namespaces count everything, so that their streams still leave room for loads.

**Rejected, by reading.** Ignoring the added part for every stream: streams of huge repositories in two namespaces would then block the loads of both for good.

**Test.** `TestHugeRepositoriesDoNotRefuseTheEventStreamOfAnotherNamespace`, and `TestShareUsageOmitsTheOptionalAmounts`.

**Cost.** Streams can hold up to 15/32 of the limit if two are of huge repositories and at least four other namespaces hold the rest. The namespace of those two then waits for its next large load.
