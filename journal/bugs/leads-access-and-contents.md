# Leads on access, contents and events

Independent model tests listed these without a reproduction. The verdicts are model-labelled.

| Lead | Result |
|---|---|
| A certificate made just after a revocation is refused | `ssh-keygen` backdates it. The manual gives a form that does not. |
| A rule with the checks `ci` and `ci/lint` | [Fixed](rule-requires-exclusive-checks.md) |
| 100 Git LFS files under a rate of 60 | [Fixed](write-rate-fails-lfs-push.md) |
| Oversized uploads and the rate | [Fixed](oversized-lfs-upload-is-not-counted.md) |
| `token revoke --namespace` with a configured subject; quotes and line breaks in a denied path | [Fixed](token-takes-server-limits-from-config.md), [fixed](denied-path-patterns-differ-from-gitignore.md) |
| A token under another scheme | [Fixed](token-under-other-scheme-is-anonymous.md) |
| The method `merge` brings a reverted denied change | [Fixed](denied-path-depends-on-one-merge-base.md) |
| N instances allow N times the write rate | [Fixed](write-rate-counts-per-instance.md) |
| Blames that differ from git's | [Fixed](blame-stops-at-binary-version.md). 1,400 later ones were equal. |
| `git apply` refuses the diff of a renamed link | [Fixed](diff-of-renamed-link-does-not-apply.md) |
| Patches with CRLF headers or two names | [Fixed](patch-refused-where-git-applies.md) |
| `diff --git` in the message of a mailed patch gets 400 | No bug: newer versions of git refuse it too, and the error names the line. |
| 1,000 sections for one large file hold a core | The loop now yields to other requests (`TestPatchYieldsBetweenItsFilesWhileTheCPUIsSaturated`), and already ended with its client. |
| `path=?` is literal; `changes` pairs more renames than git's default limit; the filter `ref=HEAD` means `refs/heads/HEAD` | No bug: only `*` is documented, the pairs are right, and a filter is a pattern of stored names. |
| A pointer of another size, or an empty `url` | [Fixed](lfs-check-accepts-unusable-pointers.md) |
| A stored pointer comes under `filter=lfs` later | [Fixed for imports, open for pushes](import-omits-missing-lfs-object.md) |
| A file in a 7-bit encoding such as ISO-2022-JP is stored as it is | No bug: it is valid UTF-8, which the manual says is never converted. |
| 2 of 3,141 slots had no webhook after restarts, with sweeps off | No bug: the manual leaves the slots of a stopped writer to the next sweep. |
| An unreadable log misses two sweeps | [Fixed](unreadable-log-delays-webhooks.md). If instances without the webhook flags claim both sweeps, the events still wait for collection; the manual asks for the flags on every instance. |
| Git LFS uploads have no event | No bug: the feed promises the operations of users on refs and settings. |
| An entry above a segment's size counts as 0 bytes | Deliberate, from reading: a segment for each version of a huge file would store each whole. Not run. |
| A fork's segment stores both versions of an edited file; fewer `.have` lines among deletions; no ACK before a flush packet | These cost bytes, and no fetch is incomplete. Not run again. |
