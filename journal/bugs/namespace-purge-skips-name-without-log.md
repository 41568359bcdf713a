# `namespace purge` left the upload of an uncommitted first push

**Found by** an independent model test of off-boarding.

**Symptom.** An instance died after the upload of the first push to a name. `namespace purge` and `erase-logs` exited with 0, and left the pack, the ref name and the actor until a sweep.
Concurrent pushes to that name could commit the upload, so the next repository had the purged tenant's branch.

**Cause.** Both commands listed the names under `log/` only.

**Fix.** They also take the names under `uploads/` and `packs/`, and those of incomplete multipart uploads. The purge of such a name fences and deletes the upload. After its wait, the purge lists them again.
A name that has packs and has lost its whole log now makes the command exit with 1 and name `recover`, instead of passing unnoticed.

**Regression.** `erase-logs` at first erased such a name too. An independent model test showed that this rejected a first push in flight, when the command ran on a live namespace. It now skips the name as one in use, and exits with 4.

**Test.** `TestErasureSkipsANameWhoseFirstPushIsInFlight`, `TestPurgeOfANamespaceRemovesAnUncommittedFirstPush`, `TestNamesOfANamespaceIncludeThatOfAMultipartUpload`, `TestPurgeOfANamespaceKeepsThePacksOfALostLogThatAForkUses`.

**Cost.** Two more listings for each 1,000 names and one of the multipart uploads; `erase-logs` lists the logs twice; after the wait of a purge, those and the listing of the logs once more.
