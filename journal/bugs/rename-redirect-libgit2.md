# The redirect of an old URL crashed libgit2

**Found by** the push tester (a model).

**Symptom.** libgit2 ended with SIGSEGV on the old URL, and isomorphic-git got status 400.

**Cause.** `Location` was a relative path, so that it kept a proxy's prefix. Neither client resolves one.

**Fix.** Only git and git-lfs get a relative path. Other clients get an absolute one, below the path of `--public-url`.

**Test.** `TestRedirectHasAPathThatTheClientResolves` and `TestLibraryClients`.

**What failed.** An absolute path for every client broke git behind a proxy that removes a prefix, unless `--public-url` was set.

**Cost.** Behind such a proxy, the redirects of libraries need `--public-url`, as Git LFS does.
