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
One push holds the merges of many credentials, so a merge request is checked before it is queued.

## Denied paths

| Rule | Fault |
|---|---|
| Compare the old and the new value of the ref | Rejects a rebase onto a default branch whose workflow changed. Accepts a key that a later commit of the push deletes. |
| Compare each new commit with its parents | Accepts a fast-forward to someone else's stored commit, and `git merge -s ours`, which reverts the workflow. |
| Both, and each may take changes from a merge base | Chosen. The end-to-end tests have each case above. |

The comparison reads only directories that differ and can match, and searches for a merge base only after it has found a denied path.

## Approximate limits

An exact ref count would be a condition in the log, for which every slot's writer would load the blocks of the counted refs. Instead, a push that
creates refs under `max_refs` counts them in the recent state that every push loads. A fresh state raised a cold push of one file
from 3 round trips to 4; with the recent one it takes 3, as with the limits on sizes and paths (`TestLimitsAddNoRoundTrip`).

An exact rate would need a shared counter, which is one PUT per write.
