# A fetch corrupted the shallow clones of go-git and dulwich (partly open)

**Found by** a differential test against `git http-backend`.

**Symptom.** The fetch succeeded, and `git fsck` then reported missing objects. Git's server has the same effect, so this was first dismissed as the libraries' bug.

**Cause.** go-git names its shallow commits only in a fetch with a depth. The server took its clone for complete, and omitted content that a new commit restores from below the boundary.
dulwich names them, but does not expect the section `shallow-info` without a depth, and stores an empty pack. I first guessed that it had go-git's defect.

**Fix.** For go-git, only the trees of the client's own commits count as present, not their history. The protocol makes an empty `shallow-info` optional, so it is omitted.

**Test.** `TestShallowLibraryCloneGetsContentFromBelowItsBoundary`, for four libraries.

**Cost.** go-git gets reverted or copied content again, as from a git server without bitmaps.

**Still open.** go-git lacks the parent of a fetched branch that starts below its boundary. It sends a limited number of `have` lines, so the request of a complete clone can be the same,
and only sending every such clone the whole history would be safe. `TestShallowLibraryCloneGetsTheParentOfABranchFromBelowItsBoundary` is expected to fail for it.
