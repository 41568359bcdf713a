# git-lfs asked for a credential that the batch response held

- **Found by:** a tester of changes (a model).
- **Symptom:** If `--public-url` had another host than the remote, and git-lfs had stored `access=basic` for it, a push failed with `could not read Username`.
- **Cause:** [The response omitted `authenticated`](lfs-duplicate-authorization.md), so git-lfs looked up a credential for the transfer's host.
- **Fix:** The response sets it if the transfer's host differs from that of the request.
- **Test:** `TestLFSNeedsOnlyTheCredentialOfTheRemoteURL`.
- **Cost:** During a rolling upgrade behind a proxy that changes `Host`, an instance of 0.2.0 answers such a transfer with 401, which git-lfs repeats until it reaches a new one.
