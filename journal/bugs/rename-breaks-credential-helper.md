# Pushes to an old URL failed with a credential helper

**Found by** the tester of users' reports (a model).

**Symptom.** After a rename, every push and every protocol v0 clone on the old URL failed if the token came from a credential
helper.

**Cause.** Git adopts a redirect only from its first request, which gets 401. So it sends its POST to the old name, and a push did
not follow a rename.

**Fix.** The old name decides the push first. If it was already redirected at the first head that the push observed, and the token
covers the new name, the push runs there. For fetches, see [protocol v0](rename-during-v0-fetch.md).

**Test.** `TestOldURLWorksWithACredentialHelper` and `TestPushFollowsARenameThatPrecedesIt`.

**What failed.** Syncing before every push would cost each one a round trip. Skipping the old name would hide the verdict of an
earlier copy with the same idempotency key. The first version [lost a rollback](stalled-push-follows-later-rename.md).

**Cost.** Such a push is indexed twice.

Following is limited to the agents `git/...`, which are git and isomorphic-git. libgit2, go-git and dulwich adopt the redirect. At first
every push followed, and a checker of recorded requests, which looks for a push only in the log of its URL, reported those as lost.
