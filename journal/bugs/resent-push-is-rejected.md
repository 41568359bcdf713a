# Git printed [remote rejected] for an applied push

**Found by.** The known tester (a model).

**Symptom.** A proxy that keeps its client's connection open lost a response. libcurl resent the push, and the copy was stale.

**Cause.** Without a key, the copy equals another client's push with the same commands, and only one of those may get `ok`.

**Fix.** [A new connection](push-on-reused-connection.md) prevents the resend. Where a proxy defeats that, a stale push from git is told that its
outcome is unknown if, within 10 minutes and 4,096 slots, the same actor moved the ref with the same updates.

**Test.** `TestResentPushIsNotToldThatItWasRejected`.

**Rejected or wrong.** The User-Agent alone selected too much. Libraries send `git/` too, and a program that repeats a raw request until it is
rejected would loop for 10 minutes.
The load generator copies all of git's headers, and failed the chaos run until it counted the new answer as the rejection that it replaces.
Doing so always loosened the checks. It now requires that an equal push was sent and not rejected, and reports a violation otherwise.

**Cost.** A stale push from git looks up its new value, and may read slots. Of two git processes that race with one subject and equal updates, the
loser gets an unknown outcome instead of a rejection.
