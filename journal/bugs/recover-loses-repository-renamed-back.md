# `recover` left no name with a repository that had been renamed back (partly open)

**Found by** an independent model test of changes.

**Symptom.** A repository was renamed from a to b, c, b and d. The copy lacked the upload of its last push, and a slot of c. `recover` exited with 0, and no name had the repository, although its first push was complete.

**Cause.** `hasReturned` skipped the rename to c, because the repository had come back to b. That version needed the missing upload, and its history led through the missing slot.

**Fix.** Only the return of [a complete version](recover-redirects-to-incomplete-repository.md) counts.

**Open.** After renames from a to b, c, b and c, a copy that lacks the first slot of b keeps the repository under c, but a and b answer 404. By reading, [the redirect of b](recover-revives-middle-name.md) leads to the first arrival in c, which leads back to discarded slots of b.
Before that redirect existed, both served a writable, outdated duplicate, also after only two renames, which was worse. No fix was tried. `TestFirstNameLeadsToARepositoryThatWasRenamedBackAndForth` is expected to fail.

**Test.** `TestRepositoryThatWasRenamedBackWithoutAnUploadKeepsAName`, which fails without the fix.

**Cost.** If the returned repository was renamed again, and the packs of its return have been collected, the skipped name can get a duplicate.
