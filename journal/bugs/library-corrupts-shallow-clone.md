# A fetch corrupted the shallow clones of go-git and dulwich (partly open)

**Found by** a differential test against `git http-backend`.

**Symptom.** The fetch succeeded, and `git fsck` then reported missing objects. Git's server has the same effect, so this was first dismissed as the libraries' bug.

**Cause.** go-git names its shallow commits only in a fetch with a depth. The server took its clone for complete, and omitted content that a new commit restores from below the boundary.
dulwich names them, but does not expect the section `shallow-info` without a depth, and stores an empty pack. I first guessed that it had go-git's defect.

**Fix.** For go-git, only the trees of the client's own commits count as present, not their history. The protocol makes an empty `shallow-info` optional, so it is omitted.

**Test.** `TestShallowLibraryCloneGetsContentFromBelowItsBoundary`, for four libraries.

**Cost.** go-git gets reverted or copied content again, as from a git server without bitmaps.

**Second fix.** go-git also lacked the parent of a fetched branch that starts below its boundary. I first took that request for ambiguous in every case. But version 5 lists the history of a ref until 100 commits,
an advertised commit or an absent parent. Fewer than 100 haves, none of which is the value of a ref, are therefore all that it has, and now count as shallow commits
(`TestShallowLibraryCloneGetsTheParentOfABranchFromBelowItsBoundary`, `TestGoGitGetsTheHistoryBelowItsHavesOnlyIfItCannotHaveMore`).
Such a fetch scans the refs, and syncs once if none matches. If the only matching ref moves between the advertisement and the request, a complete clone gets the history below an older branch again.

**Still open, and no server can fix it within the bound on bytes.** If a commit of the shallow clone is still the value of a ref, a complete clone stops there too, and sends the same request. So it does after 100 haves.
One response must serve both: the shallow clone needs the whole history below the branch, and the complete one none of it.
**Failed attempt:** Treating those haves as shallow too. `TestShallowLibraryCloneOfAnAdvertisedCommitGetsTheParentOfAnOlderBranch`, which is expected to fail, then passed, but the complete clone of the other test got its history again.
