# Token limits

**Problem.** A token that was limited to `runaway/*` added a 150 MiB file, 100,000 branches in 2.8 s, a 100 MiB Git LFS object and a change to
`.github/workflows`, and made 941 commits in 15 s. The server's limits apply to every tenant alike.

## Where the limits are stored

| Option | Store requests per push | Result |
|---|---|---|
| A claim of the token | 0 | Chosen. Release 0.3.0 refuses unknown claims, so it cannot ignore them. |
| A document per subject in the bucket | 1 GET when cold | Not built: the issuer already knows the limits. |
| A pre-receive URL | 0, and one HTTP round trip | Not built: every push would wait for another service. |

`writelimit` makes every comparison. `ingest` measures pushes, API commits, ref updates and the history that a merge copies from a fork.
One push holds the merges of many credentials, so a merge request carries its limits, and the instance that builds the batch checks each source.

## Denied paths

| Rule | Fault |
|---|---|
| Compare the old and the new value of the ref | Rejects a rebase onto a default branch whose workflow changed. Accepts a key that a later commit of the push deletes. |
| Compare each new commit with its parents | Accepts a fast-forward to someone else's stored commit, and `git merge -s ours`, which reverts the workflow. |
| Both, and each may take changes from a merge base | Accepts a new ref at any stored commit, so a token can delete a branch and create it again with another workflow. |
| The same, and a new ref starts at its merge base with the default branch | Rejects every branch from a release branch whose workflow differs. |
| The same, and protected branches are trusted too | Fails with several merge bases, with repeated commits, and for the commits of a rebase. |
| The same, with all merge bases merged as git does, and for the server's commits too | Chosen: see [the bug](bugs/denied-path-depends-on-one-merge-base.md). The end-to-end tests have each case above. |

The comparison reads only directories that differ and can match, and searches for a merge base only after it has found a denied path.

## The ref count

| Option | 12 concurrent creations under a limit of 3 | Round trips of a cold push |
|---|---|---|
| Count in a fresh state | Each can pass | 4 |
| Count in the recent state that every push loads | Each can pass | 3 |
| The same, and the push stores its quota, which the log checks (chosen) | 3 pass | 3 (`TestLimitsAddNoRoundTrip`) |

The quota was first rejected because each slot's writer would load the counted refs. Those of `agent-7/*` lie beside the new ref, whose block it loads anyway.
A bound of 1,000 on that scan [was removed](bugs/max-refs-is-inexact-above-1000.md). Only a push that creates refs stores a quota, of about 30 bytes.

## The rate

An exact rate would need a shared counter, which is one PUT per write. It was [added later](bugs/write-rate-counts-per-instance.md).
