# A test of pushes over HTTP/2 hung at random

**Found by.** A CI run on an overloaded machine.

**How it showed.** In `TestPushUsesANewConnection`, git 2.39 sent exactly 2 MiB of its request. It still ran a minute after the server had answered at
its idle timeout, so it was not waiting for the socket.

**Cause.** That matches [the defect of libcurl before 8.5.0](leads-scale.md#a-push-over-http2-hangs), which no server can prevent.

**Fix.** With such a git, the two tests that push over 1 MiB use HTTP/1.1 for that push. CI's pass with the newest git sends it over HTTP/2.

**Test.** `TestLargePushOverHTTP2EndsWithAnOldLibcurl` is expected to fail now and then with such a git.
