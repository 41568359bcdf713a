# The log of another namespace's fork keeps the ref names of an erased tenant (open)

**Found by** an independent model review of the erasure, and reproduced in a Go test.

**Symptom.** `namespace erase-logs` exits with 0, while the creation of a deleted and purged fork in another namespace lists the refs that it copied. Its inherited pack keys may also encode actors.

**Cause.** The erasure follows a repository to its former names and sources, not to forks whose pins are released.

**Fix.** None was tried. The source's slots name each holder, so the erasure could record those logs as related. They also hold the history of the fork's owner, so it could only report them.

**Test.** `TestErasureRemovesTheRefNamesThatAPurgedForkHasCopied` is expected to fail.

**Cost.** None; nothing was changed.
