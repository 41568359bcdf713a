# Collection deleted the packs of a fork whose missing pin it had reported

**Found by** an independent model test of outages. It was a known limit of the detection of replicas.

**Symptom.** A replica with its original's bucket name had a fork, but neither its pin nor the pin's announcement. `gc` reported that "collection deletes nothing there",
and collected the source in the same run.

**Cause.** The finding stopped only the fork's collection. No key of the source named the fork.

**Fix.** A collection or `verify` that misses a pin stores an unchecked link for the source, and for each owner of an inherited key. Collection checks the holder of such a link
as it checks that of an announced pin, so it fails until `recover` or `repair` has stored real links. A link that was stored by mistake costs only that check.

**Rejected.** Storing real links at once: collection would then pass in a replica that still needs `recover` for other reasons.
Recording the endpoint with the location: one store often has several endpoints, and each would stop all collection.

**Remainder.** A source that is collected before anything has looked at the fork has the same keys as one without a fork. Only a scan of all logs tells them apart. [Copies are now detected under the same name too](copy-under-same-name-is-collected.md).

**Tests.** `TestCollectionOfASourceStopsOnceAForkHasMissedItsPin`; `TestSourceThatIsCollectedBeforeItsUnpinnedForkKeepsItsPacks` is expected to fail.

**Cost.** None in an intact bucket. `verify` is no longer strictly read-only; with read-only credentials it prints a warning.
