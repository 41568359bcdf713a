# A revocation left uploads and SSH sessions open

**Found by.** An independent model test of access control.

**How it showed.** 25 s after `token revoke --subject`, an instance still read a push, a Git LFS upload and an API body of that subject, and kept its idle SSH sessions.
The writes were refused once their bodies ended.

**Cause.** The credential was checked only after a body, and before each write to an SSH client.

**Fix.** A timer checks it every second while a body arrives or an SSH command runs. Over HTTP, a failure expires the read deadline, and the client gets the reason.
Over SSH it closes the session, also for a removed key. A push that has stopped reading may be committing, so it keeps running and reports its verdict.
The timer does not wait for the store: an outage must not end an upload, and the check after the body still refuses it.

**Cost.** One timer for each such request. An instance with an open session keeps reading the revocation list every 6 s.

**Test.** `TestRevocationEndsABodyWithoutWaitingForItsEnd` and `TestLossOfAccessEndsASessionThatWaitsForItsClient`.
