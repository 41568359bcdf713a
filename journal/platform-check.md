# An agent platform's work, from the docs alone

This check is model-labelled. A model that had not written or read the code ran `packlog dev` with three instances, and used
curl, git, git-lfs, ssh and the command line as the docs describe them: fork a template, issue tokens, commit, browse,
follow events, protect, restore, delete, rename, list, collect and verify. Then it read the code and fixed what it had hit.

## Faults

| Input | Result | Now |
|---|---|---|
| The `ssh-keygen` command in the SSH page | The certificate was refused with "empty principal". The tests passed `-n git`, and the page did not. | The page has `-n`, and the log names the cause. The SSH library requires a principal on purpose, so that check stays. |
| `commits?ref=topic` in place of `revision`; `archive?format=zip` | 200, with the default branch's history; a tar.gz | 400 for an unknown or repeated query parameter. A test compares the accepted names with the OpenAPI description. |
| A commit to `heads/q` | Created `refs/heads/heads/q`, although a revision `heads/main` meant `refs/heads/main` | `heads/` and `tags/` omit only `refs/`, in updates, protected patterns and listings |
| `refs?prefix=heads/` | An empty list | The branches |
| A commit to `HEAD` | Created the branch `refs/heads/HEAD` | 400. `GET refs/HEAD` gives the default branch. |
| `token create --ref 'agent-7/*'` | Refused, although `repo protect` and `log` took short names | One function qualifies every ref name and pattern |
| `git clone` of a renamed repository with Git LFS files | The checkout failed | The batch request is [redirected](rename-and-fork.md) |
| `git ls-remote` of the old name right after a rename | An error on two of three instances | [Served from the new name](rename-and-fork.md) |
| A clone right after a first SHA-256 push with Git LFS files (an intermittent test failure) | "mismatched object format" from an instance that had seen only the upload | The v2 advertisement syncs while the format is undecided |
| Restoring a deleted repository | Read every slot | [Starts from a checkpoint](rename-and-fork.md#restore) |
| `"mode": 100755`; `raw` without `path`; `/readyz/` | A message with Go type names; "wrong object type"; 404 | The field and its JSON type; the missing parameter; 200 |

The SSH certificate and the renamed Git LFS repository had passing end-to-end tests next to them. One test used other flags than the docs, and
the other cloned only the new name.

## What held

- A token for one repository got 400, 403 or 404 for another through fork, rename, restore, commit and blob IDs and `%2F`,
  and its listing had no other name. A path with `..` is redirected to its clean form, which is authorized again.
- A token with ref patterns could not push, commit or restore outside them, or fork.
- Letter case, `.git` and a trailing slash in names; CRLF in the config file, the host key, `authorized_keys` and token keys.
- An event stream resumed on another instance with `Last-Event-ID`. A fork kept its Git LFS objects after its source was deleted and collected.

## Left as it is, and documented

- The default branch may name a branch that does not exist, which an empty repository needs.
- A token with ref patterns can create a repository by a first push, but not through the API.
- A forced update of an unprotected branch has no `forced` flag in the feed, since proving it would walk history on each push.
- Abbreviated commit IDs and `main~1` are not revisions. The message lists the accepted forms.

## Second check: an orchestrator for agents

Also model-labelled. Another model first built an orchestrator from the manual alone: limited tokens, stock git, verified webhooks, check refs, each merge method, search,
expiry, revocation and off-boarding. It then read the code, and compared the API with git 2.56 on golang/go.

| Found by | Fault | Now |
|---|---|---|
| Orchestrator | A rebase dropped a commit, because another agent had made the same edit to a similar file in the same second. `delete_sources` then deleted the branch. | A copy must change the same paths |
| Orchestrator | `grep?path=*.txt` silently found nothing; `exclude` with `path` got 400 | Both work |
| Orchestrator | After off-boarding, the event feed still served actors and ref names | [`--erase-logs`](log-erasure.md) |
| Orchestrator | The manual omitted the shortest expiry, the 409 of a repeated check, and the expiry of check refs | Documented |
| golang/go | A patch that only renames a binary file got 409; `ignore_case` missed the Kelvin sign | Equal to git |
| Code | The `reset` of an idle repository never reached the webhook receiver | `repair` leaves a due marker |
| Code | A merge followed a rename into a denied path; [two other gaps](token-limits.md) in the limits | Refused |

The chaos run had counted the clean refusal of a late write as a violation. The guarantees allow it after a pause, so the check was wrong, and it now requires such a fault.
