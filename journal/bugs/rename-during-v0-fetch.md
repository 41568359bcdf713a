# A protocol v0 fetch failed after a rename

**Found by** the fetch tester (a model).

**Symptom.** A v0 clone failed if the repository was renamed between its advertisement and its POST.

**Cause.** Only the commands of protocol v2 called `followRenames`.

**Fix.** `serveV0` runs everything before the first written packet inside it. That includes the negotiation and the sync for
`include-tag`, where an instance with cached state first sees the rename.

**Test.** `TestFetchV0FollowsARenameAfterItsAdvertisement`.

**Cost.** None.
