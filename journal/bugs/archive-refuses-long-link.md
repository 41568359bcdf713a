# One symbolic link made an archive fail

- **Found by:** the reports tester (a model).
- **Symptom:** A link whose target exceeded 4,096 bytes gave status 400 for the whole tree, and one with a NUL byte broke the connection.
- **Cause:** The archive refused what the manual says it omits.
- **Fix:** As in a checkout, a target that is too long is omitted, and a target ends at its first NUL byte.
- **Test:** `TestArchiveHasTheSymbolicLinksThatGitChecksOut`.
