# `--deny-path` missed links and parts of the syntax of `.gitignore`

**Found by.** Independent model tests of access control, and of cases that other git servers have published.

**How it showed.** With `services/*/deploy/*.yml` or `**/.github/workflows`, a symbolic link at a parent directory gave the denied path the token's content.
`{{project}}/ci`, `key[[:digit:]].pem`, `foo/***/x` and `[A-z]x` left their paths writable, and `*/` denied the files of the root directory.

**Cause.** A parent directory was found by comparing the pattern's text. The glob library read braces as alternatives, had no POSIX classes, and got a pattern in lower case.

**Fix.** The matcher of `.gitattributes` compares each component, and now folds case as git does. A link or a submodule is denied if it matches leading components of a pattern; a regular file is not.
Denying every link for `*.pem` was rejected: the path that such a link leads to matches too. `{A,B}`, enclosing quotes and line breaks are refused, since they would now silently deny nothing.

**Test.** `TestPathPatternsAgreeWithGitCheckIgnore`, on seeded random patterns, and `TestPathPatterns`.

**Cost.** No further request. The matching was not timed.
