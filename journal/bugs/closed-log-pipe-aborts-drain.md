# A closed log pipe ended an instance

**Found by.** The second operator tester (a model).

**How it showed.** With `packlog serve 2>&1 | tee LOG` and a signal to both, the instance died at its next log line and cut off a push.

**Cause.** Go ends a process whose write to descriptor 1 or 2 raises SIGPIPE.

**Fix.** `serve` ignores that signal. Other commands keep the default, for pipes such as `packlog log | head`.

**Test.** `TestServerDrainsAfterTheReaderOfItsLogHasExited`.
