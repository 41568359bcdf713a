# The redirect of an old URL crashed libgit2

**Found by** the push tester (a model).

**Symptom.** libgit2 ended with SIGSEGV on the old URL, and isomorphic-git got status 400.

**Cause.** `Location` was a relative path, so that it kept a proxy's prefix. Neither client resolves one.

**Fix.** It is an absolute path, below the path of `--public-url`.

**Test.** `TestRedirectHasAnAbsolutePathBelowThePublicURL`.

**Cost.** Behind a proxy that removes a path prefix, redirects need `--public-url`, as Git LFS does.
