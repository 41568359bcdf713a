# Two failures in a record of client requests that are no bugs

Both were found by a record checker and traced by a model.

**An SSH push ended without a fault and without any output.** Git was killed by SIGPIPE. A push with `-o` and no command to send (it is up to date, or its
lease is stale) writes the options and the final flush packet separately, and the server has ended after the first flush packet. Delaying each `write` of git by
100 ms with `strace` gives the same silent exit against packlog and against `git receive-pack`, and none without `-o`. No ref changes. The record has no exit
code, so the match rests on the empty output.

**A protocol v0 fetch through HAProxy ended with `transfer closed with outstanding read data remaining`.** The first guess was the termination of one instance, but
another was paused at that time. Git prints `unable to access` for the advertisement, which is chunked, and the request ended after 0.73 s, the time in which the health
check finds a pause. That matches the documented case of a partly sent fetch advertisement (docs/deployment.md). It was not reproduced.
