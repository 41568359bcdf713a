# `recover` redirected a middle name to a repository that it could not keep

**Found by** a model test of random lagging replicas, once, and then in 1 of 700 seeds of a Go test.

**Symptom.** A repository was renamed three times. The copy lacked a slot of its second name, and the upload of a push before the renames. After `recover --discard-missing-logs`, no name had the repository. The run on real programs showed only that the first URL answered 404, and its copy was not kept, so its cause is inferred.

**Cause.** [The redirect of a middle name](recover-revives-middle-name.md) assumed that the later name had the repository. Its creation needed the missing upload, and its history led through the missing slot, so no complete version was found for it.

**Fix.** A middle name is redirected only if the later name has a complete version from that rename. Otherwise it keeps its own, as before that change.

**Test.** `TestMiddleNameIsNoRedirectToAnIncompleteRepository`. With the fix, the first URL led to a repository in each of 1,200 seeds of random renames, pushes, collections and missing keys.

**Cost.** If the later name was renamed again, and the packs of its creation have been collected, the middle name stays a duplicate.
