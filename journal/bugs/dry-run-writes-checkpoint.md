# `gc --dry-run` and `log` wrote a checkpoint

**Found by** the operator tester (a model). On a restored bucket of 0.1.0, that release then answered 500.

**Cause.** Any reader of a long tail writes a checkpoint, and deletes a damaged one.

**Fix.** `gc --dry-run`, `log`, `repo list` and `repo show` open the store behind a wrapper that refuses writes.

**Test.** `TestReadingCommandsWriteNothing`.

**Cost.** Each such command replays a log that has no checkpoint.
