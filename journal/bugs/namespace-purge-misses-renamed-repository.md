# `namespace purge` missed a repository that was renamed as it started

**Found by** an independent model test of the operator's tools.

**How it showed.** A repository was renamed to a new name of the namespace between the listing of the names and the read of its log. The command deleted the redirect, and exited with 0 while the repository was still served.

**Cause.** It reported a rename after that read, and finished one that was under way, but assumed that the target of an earlier one was listed.

**Fix.** After the deletions it lists the names again. It reports each new one that a rename has created from a state that it has observed, and exits with 1; a repetition deletes it.
Following the redirect would not suffice, since the old name may already be used again. The first version looked only at the last former name, and missed a rename through another namespace.

**Cost.** One more listing of the namespace, and a read of each new log.

**Tests.** `TestRepositoryThatIsRenamedAfterTheListingIsReported`, `TestRepositoryThatIsCreatedAndRenamedAfterTheListingStays`.
