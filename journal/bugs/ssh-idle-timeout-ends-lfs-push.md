# The SSH idle timeout ended a push during its Git LFS upload

**Found by.** The tester of SSH and Git LFS (a model).

**How it showed.** An upload that took longer than `--ssh-idle-timeout` ended with SIGPIPE, and no ref changed.

**Cause.** Git sends nothing on the session while its pre-push hook runs.

**Fix.** While it waits for a push's first byte, the server sends keepalive requests, and each answer restarts the timeout, for up to 24 hours.

**Test.** `TestPushWaitsForItsHookWhileTheClientAnswers`.
