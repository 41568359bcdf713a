# `no-touch-required` made the whole key file invalid

**Found by.** The tester of SSH and Git LFS (a model).

**How it showed.** One line with that sshd option made the instance refuse every key, although the manual accepts the `no-...` options.

**Cause.** The list of such options omitted it. Unlike the others, it allows something.

**Fix.** The option is passed to the SSH library, which applies it.

**Test.** `TestNoTouchRequiredReachesTheHandshake`.

**Notes.** No hardware key was tried.
