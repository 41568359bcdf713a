# An erasure left the tenant's actors in the logs of other namespaces

**Found by** an independent model test of access.

**Symptom.** `erase-logs` exited with 0. The source of a fork still had the actor of that fork, and a former name its whole log.

**Cause.** The command visited only the names of the namespace, and a fork recorded its actor in the source's pin.

**Fix.** A pin has no actor; the fork's creation has it. The log of a former name is erased if it holds no other repository. Any other such log is recorded under `erasures/` before the first erasure, and gives exit code 4 until it is erased.

**Rejected.** Keeping the tenant's own log as the record of the remainder: its ref names would stay readable.

**Test.** `TestErasureRemovesTheActorFromSourcesAndFormerNames`, `TestErasureReportsARelatedLogUntilThatIsErased`.

**Cost.** The source's log no longer shows who forked it. A pin of 0.4.0 keeps its actor, since a slot of a live log cannot be replaced. Backups omit `erasures/`.
