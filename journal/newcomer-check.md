# A newcomer follows the manual (model-labelled)

The manual had grown by one sentence per fix, written by whoever made the fix. Tests ran its shell blocks, but nothing showed whether a stranger could use it.
A model that had not read the source followed it from the README, on commit 2e547ddc, with stock git.

| Part | What was done | Result |
|---|---|---|
| README and guide | Every command as printed | Worked |
| API, SSH certificates, Git LFS, token limits, purge | The examples of those pages, after the rewrite | Worked |
| Deployment | Three instances on MinIO behind `deploy/haproxy.cfg` | Worked, after gaps 1 to 3 |
| Ordinary input | Trailing slashes in store, endpoint and repository names; other letter case; key files with CRLF; an endpoint or store without a scheme | The same result as the clean form, or a message with the expected form |
| Recovery | Two deleted slots, a forced push, a deleted branch, a deleted pack, both kinds of restore from a backup, and an rclone copy | Each ended with a passing `verify` or clone, after gaps 4 to 6 |

| # | Gap | Change |
|---|---|---|
| 1 | Nothing said to create the bucket, or that `serve` blocks the commands that follow it | The first section of the deployment page |
| 2 | Repeating HAProxy's server lines also needs another name after `track` | Numbered steps |
| 3 | Git 2.56 printed `warning: redirecting to` on each command. Its trace has no redirect, and git 2.39 prints nothing. | A row among the messages of git |
| 4 | The backup example omitted the backup's endpoint, which defaults to AWS whatever the store's is | It is in the example |
| 5 | The recovery page had no steps for the commonest accident, a forced push | "Undo a change" |
| 6 | It said to restore a repository with a lost pack "under a free name", but not how to get the name back. After a deletion and a restore, `verify` still exited with 5, for the deleted repository's pack. | Steps that end with a purge of the deleted one. They were run, and so were those for pushing the refs again. |
| 7 | `gc --help` promised one pack, and `purge --help` omitted its wait of 16 minutes | Both texts |

## The rewrite

- Operators' steps and design shared pages, so a reader in an incident met floors and fences. Purging, compaction, store requests and the chaos run now have their own.
- "Merge" and "snapshot" each had two meanings, and an upload two names. The glossary fixes one term for each.
- The commit protocol listed rules without their purpose. Each now follows the hazard that it prevents.
- Copies of `--help`, read-ahead thresholds, and figures of earlier releases left the manual. The figures are in this journal.

**Wrong guess:** that a plainer manual would be much shorter. Most unreadable sentences were too short, and naming their subject and purpose used up most of what the cuts saved.
