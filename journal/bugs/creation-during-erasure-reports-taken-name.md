# A creation during an erasure got `already_exists` for a free name

**Found by** an independent model test of concurrent erasures.

**How it showed.** `namespace erase-logs` committed between a creation's read of the log and its commit. The creation got 409 `already_exists`, and the name stayed free. A fork or rename to that name got the same.

**Cause.** An erasure counts as a creation, because the slots that it replaces may have held one. The verdict cannot change, since release 0.4.0 may decide the upload.

**Fix.** A creation is repeated if the erasure directly follows its observed slot, which proves that no repository came between. The others get 409 `stale`, which names the erasure and tells the client to send a new request:
a fork, a rename, a request with a stated slot, and one with an idempotency key, whose rejection the log has recorded for its copies.

**Wrong guess.** The instance's cached state did not yet have the erasure that had rejected the request, so it is read again.

**Cost.** One read of the log for a request that loses its name to a concurrent one.

**Tests.** `TestCreationDuringAnErasureSucceeds`, `TestRequestThatAnErasureRejectsDoesNotReportAnotherRepository`.
