# One namespace's list requests delayed another's pushes

**Found by.** A tester of the fixes (a model).

**How it showed.** Beside 8 lists of 100 uncached repositories each, another namespace's list and push took 8 s.

**Cause.** A regression of [the admission of a list's loads](lfs-states-exceed-memory-limit.md): a list names no repository, so all lists shared
one queue.

**Fix.** Each page waits in the queue of its first name.

**Test.** `TestEachListPageWaitsForMemoryInOneQueue`.

**Notes.** The first fix gave each name its own queue. A second tester (a model) showed that a cold clone then waited 6.5 s behind 800 queues.
