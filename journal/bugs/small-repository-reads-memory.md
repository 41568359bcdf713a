# Reads of a small repository exceeded the memory limit

- **Found by** the stress tester (a model).
- **Symptom.** 120 diffs of 2,000 CSV files took an instance with a limit of 1 GiB past 2 GiB.
- **Cause.** A read reserves twice the size of the packs, but its reader cached up to 32 MiB of inflated objects, whose size the packs do not reveal.
- **Fix.** The cache starts at the size of the packs. It doubles only if `admission.TryGrowCache` can charge that to the request without waiting,
  and it is emptied when the request releases its reservation. That covers every reader of a request: diffs, archives, fetches, merges and pushes.
  The same load now peaks at 387 MiB. Reserving 32 MiB for every read was rejected, since 2 GiB would then run only about 20 small fetches at once.
- **Test.** `TestReaderRetainsNoMoreInflatedBytesThanItsRequestIsCharged`, which counts the retained objects with weak pointers.
- **Cost.** While memory is contended, a read of a small, highly compressed repository inflates more delta bases again.
