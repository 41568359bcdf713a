# `erase-logs` failed after a successful purge, and named no fork

**Found by** an independent model test of the design.

**Symptom.** Every run exited with 1, and the ref names stayed readable.

**Cause.** A fork in a third namespace had inherited only the template's objects through the tenant's repository. It held no purged object, but its pin kept the log.

**Fix.** The command follows the pins to the existing or restorable forks, names them, and exits with 4. After their purge it succeeds.

**Not tried.** Replacing the chain of pins with links, which would erase the log without the fork's deletion.

**Test.** `TestErasureNamesTheForkThatKeepsALog`.

**Cost.** None.
