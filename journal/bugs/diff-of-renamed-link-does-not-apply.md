# `git apply` refused the diff of a renamed link

**Found by** an independent model test of API reads.

**Symptom.** If a commit renames the symbolic link `a` and adds `a/c`, `git apply` refused `diff?renames=true` with "beyond a symbolic link".

**Cause.** Git learns that a patch removes a link only from a mode in the header, and an exact rename has none. It refuses its own patch too.

**Fix.** The exact rename of a link has an `index` line with the mode.
A later test noticed the reverse: a commit from git's own patch gets 201 although `git apply` refuses it. That stays, because the result is the tree that the patch was made from.

**Test.** `TestPatchThatReplacesARenamedLinkByADirectoryHasTheTreeThatItWasMadeFrom` checks both directions.

**Cost.** One line per renamed link.
