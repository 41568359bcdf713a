# `namespace purge` sent requests in proportion to the square of the forks

**Found by** an independent model test of the life cycle of names.

**Symptom.** 100 forks of one template took 175,000 store requests.

**Cause.** Each name searched and collected its whole fork network, and each release of a pin checked all other pins of the source.

**Fix.** Names with the same earliest ancestor are purged together: all plans, then all collections, then one search and one collection of the network.

**Test.** `TestRequestsOfAPurgeGrowLinearlyWithTheCountOfForks`.

**Cost.** The IDs of all names of a network are in memory at once.
